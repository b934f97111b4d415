package dev.vatline.log.store;

/** Stored bytes are not what was written. */
public final class DamageException extends RuntimeException {
    public DamageException(String message) {
        super(message);
    }

    public DamageException(String message, Throwable cause) {
        super(message, cause);
    }
}
