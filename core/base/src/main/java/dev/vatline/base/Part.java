package dev.vatline.base;

import java.util.List;

/**
 * A part of a {@link LargeArray} on its way. A message's large arrays travel ahead of it, in the order in which it mentions
 * them, on links and on clients' connections alike.
 *
 * @param wholeBytes the size of its array
 */
public record Part(int wholeBytes, byte[] bytes) {
    /** How many parts some arrays have together. */
    public static int count(List<? extends LargeArray> arrays) {
        int count = 0;
        for (LargeArray array : arrays) {
            count += array.parts();
        }
        return count;
    }

    /** One of those, by its place among them all. */
    public static Part of(List<? extends LargeArray> arrays, int index) {
        int rest = index;
        for (LargeArray array : arrays) {
            if (rest < array.parts()) {
                return new Part(array.sizeBytes(), array.part(rest));
            }
            rest -= array.parts();
        }
        throw new IndexOutOfBoundsException(index);
    }

    public void write(Encoder out) {
        out.number(wholeBytes).bytes(bytes);
    }

    public static Part read(Decoder in) {
        Part part = new Part(in.below(Limits.PACKET_BYTES + 1), in.bytes());
        if (part.bytes.length == 0 || part.bytes.length > part.wholeBytes) {
            throw new MalformedException("a part is empty, or larger than its whole");
        }
        return part;
    }
}
