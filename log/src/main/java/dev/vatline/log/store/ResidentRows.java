package dev.vatline.log.store;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows of a checkpoint that are also in memory. They hide any other row with the same key. The disk has them only
 * as {@link Runs}, so a promise that waits for minutes never becomes a row of RocksDB. It never changes.
 */
final class ResidentRows implements Iterable<Cell> {
    static final ResidentRows NONE = new ResidentRows(
            Stream.generate(() -> SortedRows.EMPTY).limit(Store.SPACES).toArray(SortedRows[]::new));

    private final SortedRows[] spaces;

    private ResidentRows(SortedRows[] spaces) {
        this.spaces = spaces;
    }

    SortedRows space(int space) {
        return spaces[space];
    }

    ResidentRows with(int space, SortedRows rows) {
        SortedRows[] changed = spaces.clone();
        changed[space] = rows;
        return new ResidentRows(changed);
    }

    long sizeBytes() {
        return Arrays.stream(spaces).mapToLong(SortedRows::sizeBytes).sum();
    }

    Stream<byte[]> slabs() {
        return Arrays.stream(spaces).flatMap(SortedRows::slabs);
    }

    int largestSpace() {
        return IntStream.range(0, spaces.length)
                .boxed()
                .max(Comparator.comparingLong(space -> spaces[space].sizeBytes()))
                .orElseThrow();
    }

    @Override
    public Iterator<Cell> iterator() {
        return Merge.oneAfterAnother(spaces.length, space -> spaces[space].iterator());
    }
}
