package dev.vatline.log.store;

import dev.vatline.base.Rows.Row;
import dev.vatline.log.file.Scope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store's rows as they were at one moment. They are sorted and read away from the loop, while writes go on. */
public final class View {
    /** What a row costs the heap besides its bytes. */
    private static final int ROW_BYTES = 64;

    private final Scope scope;
    private final List<Cell> newest;
    private final @Nullable Layer frozen;
    private final Checkpoint.@Nullable Cursor cursor;
    private @Nullable Merge merge;
    private @Nullable Cell last;
    private boolean hasEnded;
    private boolean isReading;
    private boolean isClosed;

    /** The checkpoint may or may not hold the frozen layer yet. That layer hides the difference. */
    View(Scope scope, Layer active, @Nullable Layer frozen, @Nullable Checkpoint checkpoint) {
        this.scope = scope;
        this.newest = active.copyCells();
        this.frozen = frozen;
        // The one key below this is the checkpoint's own mark.
        this.cursor = checkpoint == null ? null : scope.own(checkpoint.scanAll(new byte[] {0}));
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
            last = merge.next(last);
            if (last == null) {
                hasEnded = true;
            } else if (last.value != null) {
                rows.add(new Row(last.key(), last.value));
                bytes += ROW_BYTES + last.key().length + last.value.length;
            }
        }
        return rows;
    }

    private Merge mergeLayers() {
        Merge layers = new Merge(false);
        Collections.sort(newest);
        layers.add(newest.iterator());
        if (frozen != null) {
            List<Cell> cells = new ArrayList<>();
            frozen.addSortedTo(cells);
            layers.add(cells.iterator());
        }
        if (cursor != null) {
            layers.add(cursor);
        }
        return layers;
    }
}
