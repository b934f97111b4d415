package dev.vatline.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads Linux's files of labelled lines, such as {@code /proc/self/status}. */
public final class ProcFile {
    private ProcFile() {}

    /** What follows a label, or nothing if there is no such line or file. */
    public static String labelled(Path file, String label) {
        return lines(file).stream()
                .filter(line -> line.startsWith(label))
                .map(line -> line.substring(label.length()).strip())
                .findFirst()
                .orElse("");
    }

    /** None if there is no such file. */
    public static List<String> lines(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException absent) {
            return List.of();
        }
    }

    /** A size in kibibytes, with or without its unit, as bytes. Nothing is zero. */
    public static long bytes(String size) {
        String kibibytes = size.replace(" kB", "");
        return kibibytes.isEmpty() ? 0 : Long.parseLong(kibibytes) << 10;
    }
}
