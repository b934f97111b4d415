package dev.vatline.oracle.program;

import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import java.util.List;

/**
 * A call or a continuation.
 *
 * @param fuel how many more things its turn, and all that follow from that turn, may do
 * @param amount cents; for a tick, the ticks that are left; for a wait, how many of {@code refs} it waited for
 */
record Letter(Purpose purpose, String id, int fuel, long amount, List<Ref> refs, List<Right> rights) {
    enum Purpose {
        START,
        CALL,
        ERRAND,
        PAY,
        THROW,
        TICK,
        WAKE,
        SETTLE,
        ROOM,
        CUT,
        CLOSE;

        boolean isCall() {
            return this == START || this == CALL || this == ERRAND || this == PAY || this == THROW;
        }
    }

    Letter(Purpose purpose, String id, long amount, List<Ref> refs) {
        this(purpose, id, 0, amount, refs, List.of());
    }

    Result.Data write() {
        return new Words.Writer()
                .word(purpose.name())
                .word(id)
                .number(fuel)
                .number(amount)
                .holdAll(refs)
                .list(rights, Right::write)
                .finish();
    }

    static Letter read(Result.Data message) {
        Words.Reader in = new Words.Reader(message);
        return new Letter(
                Purpose.valueOf(in.word()),
                in.word(),
                in.count(),
                in.number(),
                in.list(Words.Reader::held),
                in.list(Right::read));
    }
}
