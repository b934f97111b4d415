package dev.vatline.log.store;

import dev.vatline.base.Rows.Row;
import dev.vatline.log.file.DiskScope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store's rows as they were at one moment. They are sorted and read away from the loop, while writes go on. */
public final class View {
    /** What a row costs the heap besides its bytes. */
    private static final int ROW_BYTES = 64;

    private final DiskScope scope;
    private final List<Layer> layers;
    private final ResidentRows resident;
    private final Checkpoint.@Nullable Cursor cursor;
    private @Nullable Merge merge;
    private boolean hasEnded;
    private boolean isReading;
    private boolean isClosed;

    /**
     * The checkpoint may or may not hold a frozen layer yet. That layer and the resident rows hide the difference.
     *
     * @param layers the topmost first. None of them may change.
     */
    View(DiskScope scope, List<Layer> layers, SavedRows saved) {
        this.scope = scope;
        this.layers = layers;
        this.resident = saved.resident;
        // The one key below this is the checkpoint's own mark.
        this.cursor = saved.checkpoint == null ? null : scope.own(saved.checkpoint.scanAll(new byte[] {0}));
    }

    /** Gives {@code then} the next rows in order, or none at the end. It is never run if the replica stops first. */
    public void read(int aboutBytes, Consumer<List<Row>> then) {
        if (isReading || isClosed) {
            throw new IllegalStateException("a view is read one part at a time, and only while it is open");
        }
        isReading = true;
        scope.compute(() -> take(aboutBytes), rows -> {
            isReading = false;
            if (isClosed) {
                close();
            } else {
                then.accept(rows);
            }
        });
    }

    /** Whether its replica has stopped, so that it cannot be read. */
    public boolean isLost() {
        return scope.hasEnded();
    }

    public void close() {
        isClosed = true;
        // A scope that has ended closes the cursor itself, on another thread.
        if (!isReading && cursor != null && !scope.hasEnded()) {
            scope.release(cursor);
        }
    }

    private List<Row> take(int aboutBytes) {
        if (merge == null) {
            merge = mergeLayers();
        }
        List<Row> rows = new ArrayList<>();
        for (long bytes = 0; bytes < aboutBytes && !hasEnded; ) {
            Cell row = merge.nextRow();
            hasEnded = row == null;
            if (row != null) {
                rows.add(new Row(row.key(), Objects.requireNonNull(row.value())));
                bytes += ROW_BYTES + row.keyLength() + row.valueLength();
            }
        }
        return rows;
    }

    private Merge mergeLayers() {
        Merge all = new Merge(false);
        for (Layer layer : layers) {
            all.add(Merge.oneAfterAnother(
                    ReplicaRows.SPACES,
                    space -> Arrays.asList(layer.sorted(space)).iterator()));
        }
        all.add(resident.iterator());
        if (cursor != null) {
            all.add(cursor);
        }
        return all;
    }
}
