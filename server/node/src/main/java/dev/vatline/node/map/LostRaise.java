package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Storage;
import dev.vatline.node.file.SavedFile;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Loop;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A raise of the cluster's version that this node had, and that the map has gone on without. The node asks for it again as an
 * operator would, so it is made only once every node's release has that version. Only the first loop uses this.
 */
final class LostRaise {
    private static final Logger LOG = LoggerFactory.getLogger(LostRaise.class);
    private static final String FILE = "lost-raise";

    /** Each request goes to every node. */
    private static final long ASK_AGAIN_MILLIS = 60_000;

    private static final long FIRST_PAUSE_MILLIS = 2_000;

    private final SavedFile file;
    private final Self self;
    private final NavigableSet<String> unclearNames = new TreeSet<>();
    private int version;
    private boolean isSaving;
    private long askMillis = Long.MIN_VALUE;
    private long pauseMillis = FIRST_PAUSE_MILLIS;

    /** Blocks. */
    LostRaise(Loop loop, Storage storage, Self self) {
        this.self = self;
        file = new SavedFile(loop, storage, FILE);
        byte[] saved = file.load();
        version = saved == null ? 0 : Decoder.whole(saved, this::read);
    }

    private int read(Decoder in) {
        int saved = in.count();
        if (in.remaining() > 0) {
            unclearNames.addAll(in.list(Decoder::text));
        }
        return saved;
    }

    /** Keeps the version that this node is about to lose, and runs {@code then} once the disk has had its turn. */
    void remember(Runnable then) {
        version = Math.max(version, self.clusterVersion());
        unclearNames.addAll(self.metadata().unclearNames());
        Encoder out = new Encoder().number(version);
        if (!unclearNames.isEmpty()) {
            out.list(List.copyOf(unclearNames), (name, to) -> to.text(name));
        }
        isSaving = true;
        file.save(out.finish(), _ -> {
            isSaving = false;
            then.run();
        });
    }

    /** Meanwhile the map's old file is all that has that version. */
    boolean isSaving() {
        return isSaving;
    }

    void askIfDue(long nowMillis, Consumer<MetadataChange.Raise> raise) {
        if (version > self.clusterVersion() && nowMillis >= askMillis) {
            askMillis = nowMillis + pauseMillis;
            pauseMillis = Math.min(2 * pauseMillis, ASK_AGAIN_MILLIS);
            LOG.warn(
                    "The map has lost its raise to cluster version {}. It is raised again once every node is up and has that version",
                    version);
            raise.accept(new MetadataChange.Raise(version, List.of(), List.copyOf(unclearNames)));
        }
    }
}
