package dev.vatline.wire.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.List;

/**
 * What an idempotent request asks for, in a form that two processes agree on. They know one object by different promises,
 * so references are left out until the kernel knows what they stand for. Each then adds a term to a sum. Fingerprints are
 * saved, so none of this arithmetic can change.
 *
 * @param sum of the hashes of all that is known
 * @param own the same for which of the client's own objects and promises it mentions. They end with their process, so this
 *     tells apart only the requests of one incarnation.
 */
public record Fingerprint(long sum, long own, List<Mention> mentions) {
    /** A reference, and a hash of where in the request it stands. */
    public record Mention(long place, long name) {}

    /** What a thing with this identity adds to a sum, at a place. */
    public static long term(long place, long identity) {
        return place * mix(1, identity);
    }

    /** An odd hash of two numbers, in their order. */
    public static long mix(long first, long second) {
        return scramble(scramble(first) + second) | 1;
    }

    public static long hash(byte[] bytes) {
        long hash = scramble(bytes.length);
        long word = 0;
        for (int index = 0; index < bytes.length; index++) {
            word = word << Byte.SIZE | (bytes[index] & 0xFF);
            if (index % Long.BYTES == Long.BYTES - 1) {
                hash = scramble(hash + word);
            }
        }
        return mix(hash, word);
    }

    public long[] names() {
        return mentions.stream().mapToLong(Mention::name).toArray();
    }

    public void write(Encoder out) {
        out.number(sum)
                .number(own)
                .list(mentions, (mention, to) -> to.number(mention.place).name(mention.name));
    }

    public static Fingerprint read(Decoder in) {
        return new Fingerprint(in.number(), in.number(), in.list(from -> new Mention(from.number(), from.name())));
    }

    /** SplitMix64's step. */
    private static long scramble(long value) {
        long bits = value + 0x9E37_79B9_7F4A_7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D0_49BB_1331_11EBL;
        return bits ^ (bits >>> 31);
    }
}
