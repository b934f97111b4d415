package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Storage;
import dev.vatline.node.file.SavedFile;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Loop;
import java.util.function.IntConsumer;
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
    private int version;
    private boolean isSaving;
    private long askMillis = Long.MIN_VALUE;
    private long pauseMillis = FIRST_PAUSE_MILLIS;

    /** Blocks. */
    LostRaise(Loop loop, Storage storage, Self self) {
        this.self = self;
        file = new SavedFile(loop, storage, FILE);
        byte[] saved = file.load();
        version = saved == null ? 0 : Decoder.whole(saved, Decoder::count);
    }

    /** Keeps the version that this node is about to lose, and runs {@code then} once the disk has had its turn. */
    void remember(Runnable then) {
        version = Math.max(version, self.clusterVersion());
        isSaving = true;
        file.save(new Encoder().number(version).finish(), _ -> {
            isSaving = false;
            then.run();
        });
    }

    /** Meanwhile the map's old file is all that has that version. */
    boolean isSaving() {
        return isSaving;
    }

    void askIfDue(long nowMillis, IntConsumer raise) {
        if (version > self.clusterVersion() && nowMillis >= askMillis) {
            askMillis = nowMillis + pauseMillis;
            pauseMillis = Math.min(2 * pauseMillis, ASK_AGAIN_MILLIS);
            LOG.warn(
                    "The map has lost its raise to cluster version {}. It is raised again once every node is up and has that version",
                    version);
            raise.accept(version);
        }
    }
}
