package dev.vatline.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a recorded turn was asked, and what came of it. It is the item of an entry of {@link #TOPIC}. Its references are only names, which
 * keep nothing alive.
 *
 * @param version the digest of the jar that ran, or empty if none did
 * @param message only its start, unless {@code isMessageWhole}
 * @param outcome null if it was too large
 */
public record TurnNote(
        String program,
        String version,
        boolean isStep,
        Value message,
        boolean isMessageWhole,
        @Nullable Outcome outcome) {
    /** No program can emit to this, and no service can read it. */
    public static final String TOPIC = "*history";

    /** The hosts' table that keeps the notes. No diagnosis shows its values. */
    public static final String TABLE = "stories";

    private static final String OUTCOME = "*outcome";

    /** The CBOR of {@code ["outcome"]}. */
    private static final Value OUTCOME_MESSAGE =
            new Value(HexFormat.of().parseHex("81676f7574636f6d65"), Value.EMPTY.references());

    private static final int MOST_BYTES = 16 << 10;

    /** Enough for a method's name. */
    private static final int START_BYTES = 512;

    public static TurnNote of(String program, String version, boolean isStep, Value message, Outcome outcome) {
        boolean isWhole = message.sizeBytes() <= MOST_BYTES;
        Value kept = isWhole
                ? message.inMemory()
                : new Value(Arrays.copyOf(message.inMemory().bytes(), START_BYTES), Value.EMPTY.references());
        Outcome small = switch (outcome) {
            case Outcome.Failure failure -> failure.withDetails("");
            case Outcome.Data(Value value) ->
                value.sizeBytes() <= MOST_BYTES ? new Outcome.Data(value.inMemory()) : null;
            case Outcome.Reference _ -> outcome;
        };
        return new TurnNote(program, version, isStep, kept, isWhole, small);
    }

    /** The note of what came of the promise that a turn returned. A reader of 0.6.0 takes it for a turn {@code outcome()}. */
    public static TurnNote ofOutcome(long turn, Outcome outcome) {
        return of(OUTCOME, Long.toString(turn), false, OUTCOME_MESSAGE, outcome);
    }

    /** The name in the id of the turn's entry, if this is the note of an outcome. */
    public OptionalLong outcomeOf() {
        return program.equals(OUTCOME) ? OptionalLong.of(Long.parseLong(version)) : OptionalLong.empty();
    }

    public byte[] encode() {
        Encoder out = new Encoder().text(program).text(version).flag(isStep);
        message.write(out);
        return out.flag(isMessageWhole).optional(outcome, Outcome::write).finish();
    }

    public static TurnNote decode(byte[] bytes) {
        return Decoder.whole(
                bytes,
                in -> new TurnNote(
                        in.text(), in.text(), in.flag(), Value.read(in), in.flag(), in.optional(Outcome::read)));
    }
}
