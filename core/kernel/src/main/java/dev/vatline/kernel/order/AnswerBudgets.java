package dev.vatline.kernel.order;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;

/** Says how far a waiting message, or a place's value, may grow by the answers for its promises. The rest stay at their homes. */
final class AnswerBudgets {
    /** Past this, even an answer that could be part of a ring stays at its home. What is left of a frame is for losses and fences. */
    private static final long LAST_BYTES = Limits.FRAME_BYTES / 4 * 3;

    private static final int BESIDE_TICKET = 1;

    private final Table<Ticket> rows;
    private final long mostBytes;
    private final long mostCopies;

    AnswerBudgets(Table<Ticket> rows, Caps caps) {
        this.rows = rows;
        mostBytes = Math.min(Limits.FRAME_BYTES / 2, caps.softBytes());
        mostCopies = caps.lateReferences();
    }

    /** Whether an answer would take a holder of {@code bytes} past its room. A failed place may keep a call, which should not keep it in turn. */
    boolean isExcess(Answer answer, long bytes) {
        return answer.outcome() instanceof Outcome.Failure
                ? fillsFrame(answer, bytes)
                : bytes + sizeOf(answer) > mostBytes;
    }

    /** Whether it would take the holder too near the size of a frame. A loss never does, since no home would tell of it again. */
    static boolean fillsFrame(Answer answer, long bytes) {
        return bytes + sizeOf(answer) > LAST_BYTES
                && !(answer.outcome() instanceof Outcome.Failure failure && Errors.isLoss(failure));
    }

    /** What an answer adds to a frame. */
    static long sizeOf(Answer answer) {
        return answer.sizeBytes() + (long) Long.BYTES * answer.via().length;
    }

    /** {@link #share} must follow. */
    void open(long room, long messageBytes) {
        rows.put(room, BESIDE_TICKET, new Ticket.Room(messageBytes, 0, 0));
    }

    /** Counts tickets that come or go. The room goes with the last. */
    void share(long room, int change) {
        if (room != Names.NONE
                && rows.peek(room, BESIDE_TICKET) instanceof Ticket.Room(long bytes, long copies, long loose)) {
            if (loose + change == 0) {
                close(room);
            } else {
                rows.put(room, BESIDE_TICKET, new Ticket.Room(bytes, copies, loose + change));
            }
        }
    }

    void close(long room) {
        rows.remove(room, BESIDE_TICKET);
    }

    boolean fits(long room, Answer answer) {
        if (room == Names.NONE) {
            return true;
        }
        return rows.peek(room, BESIDE_TICKET) instanceof Ticket.Room(long bytes, long copies, long _)
                ? !isExcess(answer, bytes) && copiesIn(answer) <= Math.max(0, mostCopies - copies)
                : !fillsFrame(answer, Limits.FRAME_BYTES);
    }

    void take(long room, Answer answer) {
        if (room != Names.NONE
                && rows.peek(room, BESIDE_TICKET) instanceof Ticket.Room(long bytes, long copies, long loose)) {
            rows.put(room, BESIDE_TICKET, new Ticket.Room(bytes + sizeOf(answer), copies + copiesIn(answer), loose));
        }
    }

    /** An object only takes its promise's place. */
    private static int copiesIn(Answer answer) {
        return answer.outcome() instanceof Outcome.Data ? answer.copies().size() : 0;
    }
}
