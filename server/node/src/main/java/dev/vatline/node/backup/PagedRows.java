package dev.vatline.node.backup;

import dev.vatline.base.Rows;
import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.examine.PagedRecords;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** A copy of a kernel's rows that can be larger than the heap. They are inserted in order, and never changed. */
final class PagedRows implements Rows, AutoCloseable {
    private static final Comparator<Row> BY_KEY = Comparator.comparing(Row::key, Arrays::compareUnsigned);

    private final SurveyPages pages;
    private final PagedRecords<Row> rows;
    private final Longs places;

    /** It closes the pages. */
    PagedRows(SurveyPages pages) {
        this.pages = pages;
        rows = new PagedRecords<>(pages, PagedRows::pack, PagedRows::unpack);
        places = new Longs(pages);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        int index = search(key);
        return index < 0 ? null : rows.at(places.get(index)).value();
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending) {
        int start = ceiling(from);
        int end = ceiling(to);
        int size = Math.clamp((long) end - start, 0, limit);
        return descending ? new Run(end - size, size).reversed() : new Run(start, size);
    }

    @Override
    public void insert(byte[] key, byte[] value) {
        places.push(rows.add(new Row(key, value)));
    }

    @Override
    public void put(byte[] key, byte[] value) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void delete(byte[] key) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
        pages.close();
    }

    private int ceiling(byte[] key) {
        int index = search(key);
        return index < 0 ? -index - 1 : index;
    }

    private int search(byte[] key) {
        return Collections.binarySearch(new Run(0, Math.toIntExact(places.size())), new Row(key, key), BY_KEY);
    }

    private static long[] pack(Row row) {
        long[] packed = new long[1 + Math.ceilDiv(row.key().length + row.value().length, Long.BYTES)];
        ByteBuffer bytes = ByteBuffer.allocate(packed.length * Long.BYTES);
        bytes.putInt(row.key().length).putInt(row.value().length).put(row.key()).put(row.value());
        bytes.clear().asLongBuffer().get(packed);
        return packed;
    }

    private static Row unpack(long[] packed) {
        ByteBuffer bytes = ByteBuffer.allocate(packed.length * Long.BYTES);
        bytes.asLongBuffer().put(packed);
        Row row = new Row(new byte[bytes.getInt()], new byte[bytes.getInt()]);
        bytes.get(row.key()).get(row.value());
        return row;
    }

    /** Consecutive rows, each of which is read only when it is asked for. */
    private final class Run extends AbstractList<Row> implements RandomAccess {
        private final int start;
        private final int size;

        Run(int start, int size) {
            this.start = start;
            this.size = size;
        }

        @Override
        public Row get(int index) {
            return rows.at(places.get((long) start + Objects.checkIndex(index, size)));
        }

        @Override
        public int size() {
            return size;
        }
    }
}
