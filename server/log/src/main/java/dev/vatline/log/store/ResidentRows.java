package dev.vatline.log.store;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows of a checkpoint that are also in memory. They hide any other row with the same key. The disk has them only
 * in their {@linkplain RowPage pages}, so a promise that waits for minutes never becomes a row of RocksDB. It never changes.
 */
final class ResidentRows implements Iterable<Cell> {
    static final ResidentRows NONE = new ResidentRows(
            Stream.generate(() -> SortedRows.EMPTY).limit(ReplicaRows.SPACES).toArray(SortedRows[]::new));

    private final SortedRows[] spaces;

    private ResidentRows(SortedRows[] spaces) {
        this.spaces = spaces;
    }

    /** @param pages in order */
    static ResidentRows of(List<RowPage> pages) {
        SortedRows[] spaces = NONE.spaces.clone();
        pages.stream()
                .collect(Collectors.groupingBy(page -> page.firstKey().space()))
                .forEach((space, own) -> spaces[space] = new SortedRows(own));
        return new ResidentRows(spaces);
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

    int pageCount() {
        return Arrays.stream(spaces).mapToInt(rows -> rows.pages().size()).sum();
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
