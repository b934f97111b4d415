package dev.vatline.wire.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What an idempotent request asks for, in a form that two processes agree on. They know one object by different promises,
 * so references are left out until the kernel knows what they stand for. Each then adds a term to a sum. Fingerprints are
 * saved, so none of this arithmetic can change.
 *
 * @param sum of the hashes of all that is known
 * @param own the same for which of the client's own objects and promises it mentions. They end with their process, so this
 *     tells apart only the requests of one incarnation.
 */
public record Fingerprint(long sum, long own, List<Mention> mentions, List<Group> groups) {
    /** Deeper than a value can be nested. */
    private static final int MOST_DEPTH = 128;

    /** A reference, and a hash of where in the request it stands. */
    public record Mention(long place, long name) {}

    /**
     * An item of a set that has no place of its own, because others differ from it only in their references. Its sum is its
     * identity, which keeps its references together.
     */
    public record Group(long place, Fingerprint item) {}

    public Fingerprint(long sum, long own, List<Mention> mentions) {
        this(sum, own, mentions, List.of());
    }

    /**
     * Adds the fingerprint that format 2 took of the same request, which a key of that format is compared with. It is a
     * group at place 0, which no item has and which adds nothing to a sum.
     */
    public Fingerprint withUngrouped(Fingerprint ungrouped) {
        return new Fingerprint(
                sum,
                own,
                mentions,
                Stream.concat(groups.stream(), Stream.of(new Group(0, ungrouped)))
                        .toList());
    }

    public Fingerprint ungrouped() {
        return groups.stream()
                .filter(group -> group.place == 0)
                .map(Group::item)
                .findFirst()
                .orElse(this);
    }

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
        return LongStream.concat(
                        mentions.stream().mapToLong(Mention::name),
                        groups.stream().flatMapToLong(group -> Arrays.stream(group.item.names())))
                .distinct()
                .toArray();
    }

    public void write(Encoder out) {
        out.number(sum)
                .number(own)
                .list(mentions, (mention, to) -> to.number(mention.place).name(mention.name))
                .list(groups, (group, to) -> group.item.write(to.number(group.place)));
    }

    public static Fingerprint read(Decoder in) {
        return readUngrouped(in).readGroups(in);
    }

    /** Reads the first part, which is all that format 2 saved. */
    public static Fingerprint readUngrouped(Decoder in) {
        return new Fingerprint(in.number(), in.number(), in.list(from -> new Mention(from.number(), from.name())));
    }

    /** Reads the rest. */
    public Fingerprint readGroups(Decoder in) {
        return readGroups(in, 0);
    }

    private Fingerprint readGroups(Decoder in, int depth) {
        if (depth > MOST_DEPTH) {
            throw new MalformedException("a fingerprint is nested too deep");
        }
        return new Fingerprint(
                sum,
                own,
                mentions,
                in.list(from -> new Group(from.number(), readUngrouped(from).readGroups(from, depth + 1))));
    }

    /** SplitMix64's step. */
    private static long scramble(long value) {
        long bits = value + 0x9E37_79B9_7F4A_7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D0_49BB_1331_11EBL;
        return bits ^ (bits >>> 31);
    }
}
