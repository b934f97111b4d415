package dev.vatline.node.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Named objects, such as a folder's files or a bucket's. Every method blocks for a limited time, and throws a {@link
 * BackupException} if it fails.
 */
public interface ArchiveStore {
    /** The next names of a listing, in order. Only the last page can be empty. */
    record Page(List<String> names, boolean isLast) {}

    /** Returns once the object is durable. It appears whole or not at all. */
    void put(String name, byte[] contents);

    Optional<byte[]> get(String name);

    /** It reads no contents. */
    boolean has(String name);

    /** The whole names of objects under a name such as {@code cuts}, at any depth, that sort after a text. */
    Page page(String folder, String after);

    /** It is no failure if some do not exist. */
    void delete(List<String> names);

    /** All the {@linkplain #page pages}. */
    default List<String> list(String folder, String after) {
        Page page = page(folder, after);
        List<String> names = new ArrayList<>(page.names());
        while (!page.isLast()) {
            page = page(folder, names.getLast());
            names.addAll(page.names());
        }
        return names;
    }

    default List<String> list(String folder) {
        return list(folder, "");
    }
}
