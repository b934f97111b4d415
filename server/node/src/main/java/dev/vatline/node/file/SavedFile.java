package dev.vatline.node.file;

import dev.vatline.log.Storage;
import dev.vatline.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small file that is written away from its loop, with the latest contents, until that succeeds. */
public final class SavedFile {
    private static final Logger LOG = LoggerFactory.getLogger(SavedFile.class);
    private static final long RETRY_NANOS = 3_000_000_000L;

    private final Loop loop;
    private final Storage storage;
    private final String name;
    private byte @Nullable [] unsaved;
    private List<Consumer<Boolean>> waiting = new ArrayList<>();
    private boolean isSaving;

    public SavedFile(Loop loop, Storage storage, String name) {
        this.loop = loop;
        this.storage = storage;
        this.name = name;
    }

    /** Null if it is absent or damaged. Blocks. */
    public byte @Nullable [] load() {
        return storage.load(name);
    }

    /** Any thread may call this. */
    public void save(byte[] contents) {
        loop.execute(() -> save(contents, _ -> {}));
    }

    /** On the loop. Tells {@code then} whether the next attempt saved these contents, or later ones. */
    public void save(byte[] contents, Consumer<Boolean> then) {
        unsaved = contents;
        waiting.add(then);
        write();
    }

    private void write() {
        byte[] contents = unsaved;
        if (isSaving || contents == null) {
            return;
        }
        isSaving = true;
        unsaved = null;
        List<Consumer<Boolean>> covered = waiting;
        waiting = new ArrayList<>();
        loop.offload(() -> storage.save(name, contents), failure -> {
            isSaving = false;
            if (failure == null) {
                write();
            } else {
                LOG.warn("Cannot save the file {}: {}", name, failure.getMessage());
                unsaved = unsaved == null ? contents : unsaved;
                loop.schedule(waiting.isEmpty() ? RETRY_NANOS : 0, this::write);
            }
            covered.forEach(then -> then.accept(failure == null));
        });
    }
}
