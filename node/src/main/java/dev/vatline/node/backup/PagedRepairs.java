package dev.vatline.node.backup;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.examine.PagedRecords;
import dev.vatline.kernel.order.Repair;
import dev.vatline.node.peer.Records;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;

/** A list of repairs that need not be in the heap. It grows only at its end, and lasts as long as its pages. */
final class PagedRepairs extends AbstractList<Repair> {
    private final PagedRecords<Repair> records;
    private final Longs places;

    PagedRepairs(Longs.Pages pages) {
        records = new PagedRecords<>(pages, PagedRepairs::pack, PagedRepairs::unpack);
        places = new Longs(pages);
    }

    @Override
    public boolean add(Repair repair) {
        places.push(records.add(repair));
        return true;
    }

    @Override
    public Repair get(int index) {
        return records.at(places.get(index));
    }

    @Override
    public int size() {
        return Math.toIntExact(places.size());
    }

    private static long[] pack(Repair repair) {
        byte[] bytes = Records.write(Repair.class, repair, new Encoder()).finish();
        long[] packed = new long[Math.ceilDiv(bytes.length, Long.BYTES)];
        ByteBuffer.wrap(Arrays.copyOf(bytes, packed.length * Long.BYTES))
                .asLongBuffer()
                .get(packed);
        return packed;
    }

    private static Repair unpack(long[] packed) {
        byte[] bytes = new byte[packed.length * Long.BYTES];
        ByteBuffer.wrap(bytes).asLongBuffer().put(packed);
        return Records.read(Repair.class, new Decoder(bytes));
    }
}
