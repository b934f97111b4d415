package dev.vatline.platform.disk;

import java.io.UncheckedIOException;
import java.util.List;

/**
 * One folder. Every method blocks, and throws {@link UncheckedIOException} when the disk fails. A file's bytes survive
 * a loss of power once the file is synced, and its name once the folder is.
 */
public interface Disk {
    /** Bytes at offsets. One thread may read while another writes elsewhere. */
    interface File extends AutoCloseable {
        long size();

        /**
         * Fewer than {@code length} bytes only where the file ends.
         *
         * @throws UnreadableException if the disk refuses any of them
         */
        byte[] read(long offset, int length);

        /** Writes the first {@code length} of {@code bytes}. */
        void write(long offset, byte[] bytes, int length);

        void truncate(long size);

        /** After a failed sync, what was written can be read but may never be durable, unless it is written again. */
        void sync();

        @Override
        void close();
    }

    /** A folder within this one. If it is absent, it is made durably. */
    Disk folder(String name);

    /** Makes the file if it is absent. */
    File open(String name);

    /** The names of files and folders, in order. */
    List<String> list();

    /** Replaces any file called {@code to}, in one step. */
    void rename(String from, String to);

    /** Deletes a file, or a folder with all that it holds, if there is one. */
    void delete(String name);

    void sync();

    /** The size of a file, or of all that a folder holds. Whatever is absent, or is deleted meanwhile, counts as nothing. */
    long bytesOf(String name);

    default long usedBytes() {
        return list().stream().mapToLong(this::bytesOf).sum();
    }

    /** The size of its volume without the reserved blocks, or zero if that is not known. */
    long totalBytes();

    /** How much more can be written to its volume. */
    long freeBytes();

    /** Durably gives a file new contents. After a crash it has all of the old or all of the new. */
    default void replace(String name, byte[] bytes) {
        String draft = name + ".draft";
        try (File file = open(draft)) {
            file.truncate(0);
            file.write(0, bytes, bytes.length);
            file.sync();
        }
        rename(draft, name);
        sync();
    }
}
