package dev.vatline.kernel.examine;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A list of encoded items that need not be in the heap. It grows only at its end, and lasts as long as its pages. */
public final class PagedList<T> extends AbstractList<T> {
    private final PagedRecords<T> records;
    private final Longs places;

    /** The reader must find an item's end itself, since some zeros may follow. */
    public PagedList(Longs.Pages pages, BiConsumer<T, Encoder> writer, Function<Decoder, T> reader) {
        records = new PagedRecords<>(pages, item -> pack(item, writer), packed -> reader.apply(unpack(packed)));
        places = new Longs(pages);
    }

    @Override
    public boolean add(T item) {
        places.push(records.add(item));
        return true;
    }

    @Override
    public T get(int index) {
        return records.at(places.get(Objects.checkIndex(index, size())));
    }

    @Override
    public int size() {
        return Math.toIntExact(places.size());
    }

    private static <T> long[] pack(T item, BiConsumer<T, Encoder> writer) {
        Encoder out = new Encoder();
        writer.accept(item, out);
        byte[] bytes = out.finish();
        long[] packed = new long[Math.ceilDiv(bytes.length, Long.BYTES)];
        ByteBuffer.wrap(Arrays.copyOf(bytes, packed.length * Long.BYTES))
                .asLongBuffer()
                .get(packed);
        return packed;
    }

    private static Decoder unpack(long[] packed) {
        byte[] bytes = new byte[packed.length * Long.BYTES];
        ByteBuffer.wrap(bytes).asLongBuffer().put(packed);
        return new Decoder(bytes);
    }
}
