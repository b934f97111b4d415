package dev.vatline.node.config;

/** A mistake in a configuration file. Its message gives the file, the line and the key. */
public final class ConfigException extends RuntimeException {
    ConfigException(String message) {
        super(message);
    }
}
