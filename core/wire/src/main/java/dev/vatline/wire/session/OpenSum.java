package dev.vatline.wire.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.wire.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * The {@linkplain Fingerprint.Details#whole whole sum} of a keyed request that a client of 0.5.0 sends before its promises
 * have settled. The session finishes it.
 */
public record OpenSum(long known, List<Term> terms, List<Group> groups) {
    /** The session looks at all of them in one step. */
    public static final int MOST_TERMS = 1_000;

    public static final int MOST_DEPTH = 16;

    /** Enough for six lookups, each of which may have found a lane. */
    private static final int MOST_VALUES = 64;

    /** One promise. {@code asLane} is what it counts as if it is a lookup that finds a lane, or zero. */
    public record Term(long place, long promise, long asLane) {}

    /** References that go together in one item of a set. */
    public record Group(long place, OpenSum sum) {}

    public LongStream promises() {
        return LongStream.concat(
                terms.stream().mapToLong(Term::promise), groups.stream().flatMapToLong(group -> group.sum.promises()));
    }

    public int depth() {
        return 1 + groups.stream().mapToInt(group -> group.sum.depth()).max().orElse(0);
    }

    /** What a true retry's sum can be. Only a client can tell that a lookup has found a lane. */
    public long[] finish(LongFunction<Outcome> outcomes) {
        long[] sums = {known};
        for (Term term : terms) {
            Outcome outcome = outcomes.apply(term.promise);
            long identity = Fingerprint.identity(outcome);
            sums = term.asLane != 0 && outcome instanceof Outcome.Reference
                    ? plus(sums, term.place, identity, term.asLane)
                    : plus(sums, term.place, identity);
        }
        for (Group group : groups) {
            sums = plus(sums, group.place, group.sum.finish(outcomes));
        }
        return sums;
    }

    private static long[] plus(long[] sums, long place, long... identities) {
        return Arrays.stream(identities)
                .flatMap(identity -> Arrays.stream(sums).map(sum -> sum + Fingerprint.term(place, identity)))
                .limit(MOST_VALUES)
                .toArray();
    }

    public void write(Encoder out) {
        out.number(known)
                .list(
                        terms,
                        (term, to) -> to.number(term.place).name(term.promise).number(term.asLane))
                .list(groups, (group, to) -> group.sum.write(to.number(group.place)));
    }

    public static OpenSum read(Decoder in) {
        return read(in, 1);
    }

    private static OpenSum read(Decoder in, int depth) {
        if (depth > MOST_DEPTH) {
            throw Decoder.unknown("depth of a fingerprint", depth);
        }
        return new OpenSum(
                in.number(),
                in.list(from -> new Term(from.number(), from.name(), from.number())),
                in.list(from -> new Group(from.number(), read(from, depth + 1))));
    }
}
