package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Storage;
import dev.vatline.node.file.SavedFile;
import dev.vatline.platform.Loop;
import java.util.List;
import java.util.Optional;

/** The random id of this node's data folder, and what the keepers last said of it. See {@link FolderIds}. */
public final class OwnFolder {
    private static final String FILE = "folder-id";

    private final SavedFile file;
    private final long id;
    private boolean isSaved;
    private volatile boolean isAccepted;

    /** The whole moves in which this folder is of a minority. It is not saved, since other targets may change while this node is down. */
    private volatile List<Integer> allowed = List.of();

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

    /** Whether it may open a kernel whose replicas are all moving. Any loop may ask. */
    boolean mayTakeWholeMove(int kernel) {
        return isAccepted || allowed.contains(kernel);
    }

    /** Takes the keepers' list of such kernels for a folder that is not accepted, and returns whether it is news. */
    boolean allow(List<Integer> kernels) {
        boolean isNews = !kernels.equals(allowed);
        allowed = kernels;
        return isNews;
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
