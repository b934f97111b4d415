package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.node.metadata.ClusterMetadata;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of a kernel, or of the map's keepers, as one step of a {@link Migration} or an {@link Obstacle} sees them. */
public final class StoredGroup {
    private static final int STEP_ROWS = 1_000;
    private static final int STEP_BYTES = 1 << 20;

    private final int id;
    private final Rows rows;
    private final ClusterMetadata metadata;
    private final Settings settings;
    private final Map<Space, Table<?>> tables = new EnumMap<>(Space.class);
    private @Nullable Store store;
    private @Nullable PrefixWalk walk;
    private @Nullable Kernel serving;
    private long readRows;
    private long readBytes;

    public StoredGroup(int id, Rows rows, ClusterMetadata metadata, Settings settings) {
        this.id = id;
        this.rows = rows;
        this.metadata = metadata;
        this.settings = settings;
    }

    /** A kernel's number, or {@link ClusterMetadata#KEEPERS}. */
    int id() {
        return id;
    }

    /** This node's copy, which may be behind. */
    ClusterMetadata metadata() {
        return metadata;
    }

    /** The bytes as they are stored. Writing here keeps no count of rows, blobs or saved sizes: {@link #table} does. */
    Rows rows() {
        return rows;
    }

    /** A kernel's store, which is flushed at the end of the step. */
    Store store() {
        if (serving != null) {
            throw new IllegalStateException("the serving kernel has the store");
        }
        if (store == null) {
            store = new Store(id, rows, settings.rowsInMemory(), settings.blobBytes(), settings.chunkBytes());
        }
        return store;
    }

    /** A kernel's table, opened once in a step. With a reader of the old form and a writer of the new, editing a row converts it. */
    @SuppressWarnings("unchecked") // One migration has the step to itself, and gives a space one type.
    <V> Table<V> table(Space space, BiConsumer<V, Encoder> writer, Function<Decoder, V> reader) {
        return (Table<V>) tables.computeIfAbsent(space, _ -> store().table(space, writer, reader));
    }

    /** From now on the kernel has the store, and a migration may only read rows and {@link #rewrite} them. */
    void servedBy(Kernel kernel) {
        serving = kernel;
    }

    void rewrite(byte[] key) {
        Objects.requireNonNull(serving).rewrite(key);
    }

    /** Reads a table's row, and the blobs that it mentions. */
    Decoder open(Rows.Row row) {
        return Store.open(rows, row.value(), _ -> {});
    }

    Stream<Rows.Row> all(Space space) {
        return all(new byte[] {space.code()});
    }

    /** The rows whose keys start with a prefix. */
    Stream<Rows.Row> all(byte[] prefix) {
        return Stream.iterate(
                        Optional.ofNullable(next(prefix, Migration.start())),
                        Optional::isPresent,
                        last -> last.map(row -> next(prefix, row.key())))
                .flatMap(Optional::stream);
    }

    /**
     * The first row with a prefix that comes after a key, or after none if that is empty. A walk reads ahead, so it may miss its own
     * changes to rows that it has yet to reach.
     */
    Rows.@Nullable Row next(byte[] prefix, byte[] after) {
        if (walk == null || !walk.isAt(prefix, after)) {
            walk = new PrefixWalk(rows, prefix, after);
        }
        Rows.Row row = walk.next();
        readRows++;
        readBytes += row == null ? 0 : row.key().length + row.value().length;
        return row;
    }

    /** Whether this step has visited or changed as much as one should. */
    boolean isStepFull() {
        return readRows >= STEP_ROWS || readBytes >= STEP_BYTES || (store != null && store.isBatchFull());
    }

    void endStep() {
        if (store != null) {
            store.flush();
        }
        store = null;
        tables.clear();
        walk = null;
        readRows = 0;
        readBytes = 0;
    }
}
