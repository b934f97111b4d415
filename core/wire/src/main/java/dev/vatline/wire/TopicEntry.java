package dev.vatline.wire;

import dev.vatline.base.CallId;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a topic, as it is saved and as its subscribers get it.
 *
 * @param number among its vat's entries of that topic: from one, with no gaps
 * @param item a value with no references
 */
public record TopicEntry(
        String vat,
        long number,
        CallId id,
        long timeMillis,
        @Nullable Requester requester,
        byte[] item) {
    /** The most that an item may have. */
    public static final int ITEM_BYTES = 256 << 10;

    private static final int FIXED_BYTES = 32;

    /** About how much room it takes. */
    public int length() {
        return FIXED_BYTES + item.length + vat.length() + (requester == null ? 0 : requester.length());
    }

    public void write(Encoder out) {
        writeUnplaced(out.text(vat).number(number));
    }

    public static TopicEntry read(Decoder in) {
        return readUnplaced(in.text(), in.number(), in);
    }

    /** Leaves out what a row's key says. */
    public Encoder writeUnplaced(Encoder out) {
        return out.id(id)
                .number(timeMillis)
                .optional(requester, Requester::write)
                .bytes(item);
    }

    public static TopicEntry readUnplaced(String vat, long number, Decoder in) {
        return new TopicEntry(vat, number, in.id(), in.number(), in.optional(Requester::read), in.bytes());
    }
}
