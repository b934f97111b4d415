package dev.vatline.node.file;

import dev.vatline.log.Storage;
import org.jspecify.annotations.Nullable;

/**
 * Small files of the data folder that also have {@link Spares}. The folder's own copy always comes first, so a whole cluster
 * can be put back to earlier folders. Every method blocks.
 *
 * @param isRestored whether a restore filled the folder. Any spares may then be from an earlier restore with the same settings.
 */
public record SparedFiles(Storage storage, Spares spares, boolean isRestored) {
    /** The folder's copy, which becomes the spare too. Null if it is absent or damaged. */
    public byte @Nullable [] load(String name) {
        byte[] contents = storage.load(name);
        if (contents != null) {
            spares.save(name, contents);
        }
        return contents;
    }

    /** What stands in for a file that the folder lacks. */
    public byte @Nullable [] spare(String name) {
        return isRestored ? null : spares.load(name);
    }

    /** Whether a file that has neither copy may have been saved all the same, in a folder that is missing now. */
    public boolean mayHaveMissedSpares() {
        return !isRestored && !spares.canKeep();
    }

    public void save(String name, byte[] contents) {
        try {
            storage.save(name, contents);
        } finally {
            spares.save(name, contents);
        }
    }
}
