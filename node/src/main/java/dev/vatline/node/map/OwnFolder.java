package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Storage;
import dev.vatline.node.file.SavedFile;
import dev.vatline.platform.Loop;
import java.util.Optional;

/** The random id of this node's data folder, and what the keepers last said of it. See {@link FolderIds}. */
public final class OwnFolder {
    private static final String FILE = "folder-id";

    private final SavedFile file;
    private final long id;
    private boolean isSaved;
    private volatile boolean isAccepted;

    /** Blocks. A folder that has no id is given {@code random}. */
    public OwnFolder(Loop loop, Storage storage, long random) {
        file = new SavedFile(loop, storage, FILE);
        byte[] saved = file.load();
        if (saved == null) {
            id = random | 1;
        } else {
            Decoder in = new Decoder(saved);
            id = in.number();
            isAccepted = in.flag();
            isSaved = true;
        }
    }

    /** Empty until it would outlast a restart. */
    Optional<Long> id() {
        return isSaved ? Optional.of(id) : Optional.empty();
    }

    /** Any loop may ask. */
    boolean isAccepted() {
        return isAccepted;
    }

    /** Takes the keepers' word, and returns whether it is news. */
    boolean hear(boolean accepted) {
        boolean isNews = accepted != isAccepted;
        isAccepted = accepted;
        if (isNews) {
            save();
        }
        return isNews;
    }

    void saveIfNew() {
        if (!isSaved) {
            save();
        }
    }

    private void save() {
        file.save(new Encoder().number(id).flag(isAccepted).finish(), isDone -> isSaved |= isDone);
    }
}
