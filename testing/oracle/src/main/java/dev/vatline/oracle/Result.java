package dev.vatline.oracle;

import java.util.List;

/** What a call returns, a promise is resolved to, or a holder is told. */
public sealed interface Result {
    /** An object or a promise. A holder is never told a promise. */
    record Reference(Ref ref) implements Result {}

    /** A copied value: {@code text} stands for its bytes. */
    record Data(String text, List<Ref> refs) implements Result {
        public Data(String text) {
            this(text, List.of());
        }
    }

    /** An error. One that a program raised must reach every holder with the same {@code cause}. */
    record Failure(Certainty certainty, String cause) implements Result {}

    /** What a failure says of the call whose result it is. */
    enum Certainty {
        NOT_RUN,
        THREW,
        UNKNOWN
    }

    /** The references that go with this result. */
    default List<Ref> refs() {
        return this instanceof Reference(Ref ref) ? List.of(ref) : List.of();
    }
}
