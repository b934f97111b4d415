package dev.vatline.node.file;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A place outside a node's data folder for second copies of small files. They are all that tells an empty folder, such as a
 * volume that is not mounted, from a first start. Every method blocks, and none fails: a node can run without its spares.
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

    /** Whether what is saved now can be loaded again. If not, finding nothing here proves nothing. */
    default boolean canKeep() {
        String trial = "trial";
        byte[] contents = {(byte) (Arrays.equals(load(trial), new byte[] {1}) ? 2 : 1)};
        save(trial, contents);
        return Arrays.equals(load(trial), contents);
    }
}
