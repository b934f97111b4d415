package dev.vatline.cli;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads an argument that names a file or a folder. An address would become a local folder, and look like a copy off this machine. */
final class LocalPath {
    private static final Pattern ADDRESS = Pattern.compile("\\p{Alpha}[\\p{Alnum}+.-]*://");

    private LocalPath() {}

    static Path parse(String text) {
        if (ADDRESS.matcher(text).lookingAt()) {
            throw new TypeConversionException(text
                    + " is an address, and not a path on this machine. An archive's bucket is named by a .toml file");
        }
        if (text.startsWith("~/")) {
            throw new TypeConversionException("no shell has expanded the ~ of " + text + ". Write the whole path");
        }
        return Path.of(text);
    }
}
