package dev.vatline.node.file;

import org.jspecify.annotations.Nullable;

/**
 * A place outside a node's data folder for second copies of small files. They are all that tells an empty folder, such as a
 * volume that is not mounted, from a first start. Both methods block, and neither fails: a node can run without its spares.
 */
public interface Spares {
    /** Keeps nothing. */
    Spares NONE = new Spares() {
        @Override
        public byte @Nullable [] load(String name) {
            return null;
        }

        @Override
        public void save(String name, byte[] contents) {}
    };

    byte @Nullable [] load(String name);

    void save(String name, byte[] contents);
}
