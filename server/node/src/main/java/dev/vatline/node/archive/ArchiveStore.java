package dev.vatline.node.archive;

import java.util.List;
import java.util.Optional;

/** Named objects, such as a folder's files or a bucket's. Every method blocks, and throws a {@link BackupException} if it fails. */
public interface ArchiveStore {
    /** Returns once the object is durable. It appears whole or not at all. */
    void put(String name, byte[] contents);

    Optional<byte[]> get(String name);

    /** It reads no contents. */
    boolean has(String name);

    /** The whole names of all the objects under a name such as {@code cuts}, at any depth and in any order. */
    List<String> list(String folder);

    /** It is no failure if there is none. */
    void delete(String name);
}
