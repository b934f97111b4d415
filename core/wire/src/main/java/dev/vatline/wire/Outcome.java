package dev.vatline.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.nio.charset.StandardCharsets;

/** What a turn returns, and what a promise is resolved to. */
public sealed interface Outcome {
    /** A value that is copied. It may contain references, but calls on it are rejected. */
    record Data(Value value) implements Outcome {
        /** The outcome of a method that returns nothing. */
        public static final Data NOTHING = new Data(Value.EMPTY);
    }

    /** An object or a promise. A settled promise's outcome is never another promise. */
    record Reference(long name) implements Outcome {}

    /**
     * An error. Its type, message and origin are those of the first cause, however many promises it has crossed.
     *
     * @param certainty what became of the call whose result this is
     * @param details more about it, which the kernel never reads, or nothing
     */
    record Failure(Certainty certainty, String type, String message, String origin, String details) implements Outcome {
        /** It is part of the origin, since that alone goes unchanged through vats' steps, rows and earlier releases. */
        private static final String AFTER_A_RESTORE = ", after a restore";

        public Failure(Certainty certainty, String type, String message, String origin) {
            this(certainty, type, message, origin, "");
        }

        public Failure withDetails(String text) {
            return new Failure(certainty, type, message, origin, text);
        }

        /** This failure as the result of a call that was waiting for the failed promise. */
        public Failure asNotRun() {
            return origin.endsWith(AFTER_A_RESTORE)
                    ? asUnknown()
                    : new Failure(Certainty.NOT_RUN, type, message, origin, details);
        }

        /** This failure in a restored cluster, if the old one may have had a value, and made the calls that wait for it. */
        public Failure afterARestore() {
            String marked = origin.endsWith(AFTER_A_RESTORE) ? origin : origin + AFTER_A_RESTORE;
            return new Failure(
                    certainty == Certainty.THREW ? certainty : Certainty.UNKNOWN, type, message, marked, details);
        }

        /** This failure as the result of a request that an earlier attempt may have run. */
        public Failure asUnknown() {
            return new Failure(Certainty.UNKNOWN, type, message, origin, details);
        }

        /** This failure as the result of a call that did run, and returned the failed promise. */
        public Failure asRan() {
            return certainty == Certainty.NOT_RUN ? new Failure(Certainty.THREW, type, message, origin, details) : this;
        }
    }

    /** What became of a failed call. Stored by position. */
    enum Certainty {
        NOT_RUN,
        THREW,
        UNKNOWN
    }

    /** The names that this outcome mentions. */
    default long[] references() {
        return switch (this) {
            case Data(Value value) -> value.references();
            case Reference(long name) -> new long[] {name};
            case Failure _ -> Value.EMPTY.references();
        };
    }

    default int sizeBytes() {
        return switch (this) {
            case Data(Value value) -> value.sizeBytes();
            case Reference _ -> Long.BYTES;
            case Failure failure ->
                (failure.type + failure.message + failure.origin + failure.details)
                        .getBytes(StandardCharsets.UTF_8)
                        .length;
        };
    }

    default void write(Encoder out) {
        switch (this) {
            case Data(Value value) -> value.write(out.tag(0));
            case Reference(long name) -> out.tag(1).name(name);
            case Failure(Certainty certainty, String type, String message, String origin, String details) -> {
                out.tag(details.isEmpty() ? 2 : 3)
                        .choice(certainty)
                        .text(type)
                        .text(message)
                        .text(origin);
                if (!details.isEmpty()) {
                    out.text(details);
                }
            }
        }
    }

    static Outcome read(Decoder in) {
        int tag = in.tag();
        return switch (tag) {
            case 0 -> new Data(Value.read(in));
            case 1 -> new Reference(in.name());
            case 2, 3 ->
                new Failure(in.choice(Certainty.values()), in.text(), in.text(), in.text(), tag == 2 ? "" : in.text());
            default -> throw Decoder.unknown("outcome", tag);
        };
    }

    static Failure readFailure(Decoder in) {
        if (read(in) instanceof Failure failure) {
            return failure;
        }
        throw new MalformedException("expected a failure");
    }
}
