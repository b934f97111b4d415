package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.NameUse;
import dev.vatline.kernel.vat.Vats;
import java.util.Objects;

/**
 * The requests for lanes whose answers a lasting session has yet to tell. It tells those for one lane in the order asked, across its
 * processes. It is empty before cluster version 7.
 *
 * <p>Ann's first process calls the promise of a lane, and ends. Her session can follow those calls only once that promise has
 * settled, and its answer comes behind them all. So the session keeps the promise, and her second process hears of the lane after it.
 */
public final class LaneQuestions {
    private static final int STEP_ROWS = 64;

    /** A promise's place in the list of its session and lane. */
    private static final class Question {
        final long lane;
        long previous;
        long next = Names.NONE;

        /** Whether it has settled, and waits only for those before it. */
        boolean isPutOff;

        Question(long lane, long previous) {
            this.lane = lane;
            this.previous = previous;
        }

        void write(Encoder out) {
            out.number(lane).name(previous).name(next).flag(isPutOff);
        }

        static Question read(Decoder in) {
            Question question = new Question(in.number(), in.name());
            question.next = in.name();
            question.isPutOff = in.flag();
            return question;
        }
    }

    private final Vats vats;
    private final Table<Question> questions;
    private final Table<Long> lasts;

    public LaneQuestions(Store store, Vats vats) {
        this.vats = vats;
        questions = store.table(Space.LANE_QUESTIONS, Question::write, Question::read);
        lasts = store.table(Space.LAST_LANE_QUESTIONS, (name, out) -> out.name(name), Decoder::name);
    }

    /** Two lanes with one hash only share a list. */
    void add(long session, long promise, NameUse asked) {
        long lane = Integer.toUnsignedLong(asked.name().hashCode()) << 31
                ^ Integer.toUnsignedLong(Objects.hashCode(asked.lane()));
        Long last = lasts.put(session, lane, promise);
        questions.add(session, promise, new Question(lane, last == null ? Names.NONE : last));
        if (last != null) {
            edit(session, last).next = promise;
        }
    }

    boolean has(long session, long promise) {
        return questions.size() > 0 && questions.peek(session, promise) != null;
    }

    /** Whether the client may be told of a promise that has settled. If not, the session gets another notice when it may. */
    boolean takeTurn(long session, long promise) {
        if (has(session, promise) && edit(session, promise).previous != Names.NONE) {
            edit(session, promise).isPutOff = true;
            return false;
        }
        remove(session, promise);
        return true;
    }

    void remove(long session, long promise) {
        Question gone = has(session, promise) ? questions.remove(session, promise) : null;
        if (gone == null) {
            return;
        }
        if (gone.previous != Names.NONE) {
            edit(session, gone.previous).next = gone.next;
        }
        if (gone.next != Names.NONE) {
            Question next = edit(session, gone.next);
            next.previous = gone.previous;
            if (next.previous == Names.NONE && next.isPutOff) {
                vats.notice(session, gone.next);
            }
        } else if (gone.previous != Names.NONE) {
            lasts.put(session, gone.lane, gone.previous);
        } else {
            lasts.remove(session, gone.lane);
        }
    }

    /** Removes some of an ended session's rows, and returns false if there were none left. */
    boolean dismantle(long session) {
        long[] promises = questions.minors(session, 0, STEP_ROWS);
        for (long promise : promises) {
            remove(session, promise);
        }
        return promises.length > 0;
    }

    private Question edit(long session, long promise) {
        return Objects.requireNonNull(questions.edit(session, promise));
    }
}
