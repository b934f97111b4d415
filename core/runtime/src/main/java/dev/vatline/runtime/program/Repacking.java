package dev.vatline.runtime.program;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.LocalDateTime;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Every release reads a stored jar from its first byte, and the JVM reads a jar by its directory. A jar in which the two would find
 * different things is packed again before it is stored. See journal/design/reading-jars.md.
 */
final class Repacking {
    private static final LocalDateTime ANY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

    private long room = Jar.MAX_UNPACKED_BYTES;

    private Repacking() {}

    /** The very same array, unless it or one of its libraries has to be packed again. */
    static byte[] inOrder(byte[] jar) {
        return new Repacking().inOrder(jar, "the jar", false);
    }

    @SuppressWarnings("ReferenceEquality")
    private byte[] inOrder(byte[] jar, String what, boolean isLibrary) {
        try {
            ZipDirectory directory = ZipDirectory.of(jar);
            // The last entry of a name hides any other.
            Map<String, ZipDirectory.Entry> entries = new LinkedHashMap<>();
            directory.entries().forEach(entry -> entries.put(entry.name(), entry));
            room -= entries.values().stream()
                    .mapToLong(ZipDirectory.Entry::sizeBytes)
                    .sum();
            if (room < 0) {
                throw Jar.unpacksToTooMuch();
            }
            Map<String, byte[]> repacked = new LinkedHashMap<>();
            for (ZipDirectory.Entry entry : entries.values()) {
                if (!isLibrary && Jar.isLibrary(entry.name())) {
                    byte[] library = directory.read(entry);
                    byte[] ordered = inOrder(library, entry.name(), true);
                    if (ordered != library) {
                        repacked.put(entry.name(), ordered);
                    }
                }
            }
            return directory.isInOrder() && repacked.isEmpty() ? jar : pack(directory, entries, repacked);
        } catch (IOException error) {
            throw new ProgramRefused(what + " cannot be read: " + error.getMessage());
        }
    }

    private static byte[] pack(
            ZipDirectory directory, Map<String, ZipDirectory.Entry> entries, Map<String, byte[]> repacked)
            throws IOException {
        ByteArrayOutputStream jar = new ByteArrayOutputStream();
        try (ZipOutputStream out = new ZipOutputStream(jar)) {
            for (ZipDirectory.Entry entry : entries.values()) {
                ZipEntry file = new ZipEntry(entry.name());
                file.setTimeLocal(ANY_TIME);
                out.putNextEntry(file);
                out.write(repacked.containsKey(entry.name()) ? repacked.get(entry.name()) : directory.read(entry));
            }
        }
        return jar.toByteArray();
    }
}
