package dev.vatline.log.store;

import dev.vatline.base.RowSieve;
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

    /** A part ends after this many rows that were not needed, so that its reader need not wait long. */
    private static final int MOST_SKIPS = 20_000;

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
        read(aboutBytes, RowSieve.ALL, then);
    }

    /** The same for the rows that a sieve needs. Every replica makes the same parts of them. */
    public void read(int aboutBytes, RowSieve sieve, Consumer<List<Row>> then) {
        if (isReading || isClosed) {
            throw new IllegalStateException("a view is read one part at a time, and only while it is open");
        }
        isReading = true;
        scope.compute(() -> take(aboutBytes, sieve), rows -> {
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

    private List<Row> take(int aboutBytes, RowSieve sieve) {
        if (merge == null) {
            merge = mergeLayers();
        }
        List<Row> rows = new ArrayList<>();
        int skips = 0;
        for (long bytes = 0; bytes < aboutBytes && skips < MOST_SKIPS && !hasEnded; ) {
            Cell cell = merge.nextRow();
            hasEnded = cell == null;
            if (cell != null) {
                Row row = new Row(cell.key(), Objects.requireNonNull(cell.value()));
                byte[] needed = sieve.firstNeeded(row);
                boolean isNeeded = Arrays.equals(needed, row.key());
                // An empty part would mean the end.
                if (isNeeded || (++skips == MOST_SKIPS && rows.isEmpty())) {
                    rows.add(row);
                    bytes += ROW_BYTES + row.key().length + row.value().length;
                }
                if (!isNeeded) {
                    merge.skipTo(new Cell(needed));
                }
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
