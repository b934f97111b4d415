package dev.vatline.kernel.host;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.LinkSurvey;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.HandOuts;
import dev.vatline.kernel.vat.Parking;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds what programs have saved and sent in a consistent cut, each thing exactly once. It changes nothing.
 *
 * <p>A vat that is moving is read where its own row is, once the rows on the links have been added to their targets. What waits for
 * it may be at either end, or between them. So every kernel is {@linkplain #survey surveyed} before any is read.
 */
public final class CutReader {
    /** Where a call is. Only a client can have started on one. */
    public enum Stage {
        LINK,
        PROMISE,
        INBOX,
        PACED,
        PARKED,
        CLIENT
    }

    /** Hears of each vat before its contents, and of each object before its rows. */
    public interface Listener {
        default void vat(long vat, String name, String program, int kernel) {}

        default void object(long vat, long object, Value state) {}

        /** The key starts with the table's name. */
        default void row(long vat, long object, byte[] key, Value value) {}

        default void step(long vat, long object, Value message, OptionalLong deadlineMillis) {}

        default void call(Stage stage, Call call) {}

        /** A call that has failed, and runs again only if an operator retries it. */
        default void failedCall(Call call) {}

        /** The same for a step. */
        default void failedStep(long vat, long object, Value message) {}

        /** A step that a kernel's host has saved. */
        default void hostStep(Value message) {}

        /** A row of a kernel's host, which is read only if it is asked for. */
        default void hostRow(byte[] key, Supplier<Value> value) {}
    }

    /** The spaces that grow with the data. */
    private static final Set<Space> LARGE = EnumSet.of(
            Space.STATES,
            Space.OBJECT_ROWS,
            Space.CONTINUATIONS,
            Space.ENTRIES,
            Space.EXPORTS,
            Space.ALARMS,
            Space.CROWDED_ALARMS,
            Space.LINED_TIMERS);

    /** The spaces that say what is ready or parked. */
    private static final Set<Space> QUEUES =
            EnumSet.of(Space.STALLS, Space.NOTICES, Space.PACED_CONTINUATIONS, Space.STALLED_STEPS);

    private final Listener listener;
    private final LinkSurvey links = new LinkSurvey();
    private final Set<Long> parked = new HashSet<>();

    /** Where each saved message that is ready to run waits. A kept call is there only once it has been retried. */
    private final Map<Long, Supplier<Stage>> ready = new HashMap<>();

    private @Nullable RowsInTransit inTransit;

    public CutReader(Listener listener) {
        this.listener = listener;
    }

    /** Whether {@link #survey} and {@link #start} need a row. */
    public static boolean needsAtStart(byte[] key) {
        return key[0] != (byte) 0xFF && !LARGE.contains(Space.of(key));
    }

    /** Looks at a kernel's links and queues, in the rows that it {@linkplain #needsAtStart needs}. */
    public void survey(int kernel, Rows rows) {
        links.read(kernel, rows);
        QUEUES.forEach(space -> space.forEach(rows, (key, in) -> noteQueued(space, key, in)));
    }

    /** Gives an action a kernel's rows, in order, with those that moves have sent to it. It comes after all the surveys. */
    public void withArrivals(int kernel, Consumer<Consumer<Rows.Row>> stored, Consumer<Rows.Row> action) {
        if (inTransit == null) {
            inTransit = new RowsInTransit(links.underWay());
            inTransit
                    .all()
                    .filter(row -> QUEUES.contains(Space.of(row.key())))
                    .forEach(row -> noteQueued(Space.of(row.key()), Key.of(row.key()), new Decoder(row.value())));
        }
        inTransit.mergeWith(kernel, stored, action);
    }

    /**
     * Starts on a kernel, with the rows that it {@linkplain #needsAtStart needs}. The result takes all its rows, in order. Both
     * include its {@linkplain #withArrivals arrivals}.
     */
    public Consumer<Rows.Row> start(int kernel, Rows rows) {
        Space.HELD.forEach(rows, (_, in) -> frame(Stage.PROMISE, Frame.read(in)));
        Space.INBOXES.forEach(rows, (_, in) -> {
            if (Mail.read(in) instanceof Mail.Delivery(Call call)) {
                listener.call(Stage.INBOX, call);
            }
        });
        Space.PACED_CALLS.forEach(rows, (_, in) -> listener.call(Stage.PACED, Call.readFields(in)));
        Space.STALLED_CALLS.forEach(rows, (key, in) -> listener.call(stageOfStall(key.major()), Call.readFields(in)));
        Space.OPEN_CALLS.forEach(rows, (_, in) -> listener.call(Stage.CLIENT, Call.readFields(in)));
        return new SavedRows(kernel, rows)::read;
    }

    /** Reports the calls between kernels. */
    public void finish() {
        for (Envelope envelope : links.underWay().toList()) {
            if (envelope.frame() instanceof MoveFrame.Queued(byte[] key, Call call)) {
                handedOver(key, call);
            } else {
                frame(Stage.LINK, envelope.frame());
            }
        }
    }

    /** A kept call goes this way too, but is read from its own row. */
    private void handedOver(byte[] key, Call call) {
        switch (Space.of(key)) {
            case INBOXES -> listener.call(Stage.INBOX, call);
            case PACED_CALLS -> listener.call(Stage.PACED, call);
            case STALLED_CALLS -> listener.call(stageOfStall(Key.of(key).major()), call);
            default -> {}
        }
    }

    private void noteQueued(Space space, Key key, Decoder in) {
        switch (space) {
            case NOTICES -> ready.put(in.name(), () -> Stage.INBOX);
            case PACED_CONTINUATIONS -> ready.put(in.name(), () -> Stage.PACED);
            case STALLED_STEPS -> ready.put(Parking.StalledStep.read(in).id(), () -> stageOfStall(key.major()));
            default -> {
                if (Parking.Stall.read(in).parked != Names.NONE) {
                    parked.add(key.minor());
                }
            }
        }
    }

    /** An object also stalls while it waits to send near the cap, or for a large turn to be written. */
    private Stage stageOfStall(long owner) {
        return parked.contains(owner) ? Stage.PARKED : Stage.INBOX;
    }

    private void frame(Stage stage, Frame frame) {
        if (MoveFrame.inside(frame) instanceof Call call) {
            listener.call(stage, call);
        }
    }

    /** A kernel also has copies of moving vats, and rows that it has yet to delete. Those have no owner there. */
    private final class SavedRows {
        private final Rows rows;
        private final Set<Long> vats = new HashSet<>();
        private final Set<Long> sessions = new HashSet<>();
        private final Map<Long, Long> vatOfObject = new HashMap<>();

        SavedRows(int kernel, Rows rows) {
            this.rows = rows;
            Space.VATS.forEach(rows, (_, in) -> {
                Vat vat = Vat.read(in);
                if (!vat.isSession && !vat.isEnding && !Names.isSystemVat(vat.id)) {
                    vats.add(vat.id);
                    listener.vat(vat.id, vat.name, vat.program, kernel);
                } else if (vat.isSession && !vat.isEnding) {
                    sessions.add(vat.id);
                }
            });
        }

        void read(Rows.Row row) {
            byte space = row.key()[0];
            if (space == Space.STATES.code()) {
                object(Key.of(row.key()), open(row));
            } else if (space == Space.CONTINUATIONS.code()) {
                step(Key.of(row.key()), Continuation.read(open(row)));
            } else if (space == Space.OBJECT_ROWS.code()) {
                long object = ByteBuffer.wrap(row.key()).getLong(1);
                Long vat = vatOfObject.get(object);
                byte[] key = Arrays.copyOfRange(row.key(), 1 + Long.BYTES, row.key().length);
                if (vat != null) {
                    listener.row(vat, object, key, Value.read(open(row)));
                } else if (Names.isHost(object)) {
                    listener.hostRow(key, () -> Value.read(open(row)));
                }
            }
        }

        private void object(Key key, Decoder in) {
            Value state = Value.read(in);
            // An object with no state was in a cycle, and is being collected.
            if (vats.contains(key.major()) && !state.equals(Value.EMPTY)) {
                vatOfObject.put(key.minor(), key.major());
                listener.object(key.major(), key.minor(), state);
            }
        }

        private void step(Key key, Continuation step) {
            Stage stage = step.isCall && ready.containsKey(key.minor())
                    ? ready.get(key.minor()).get()
                    : null;
            if (stage != null && (vats.contains(key.major()) || sessions.contains(key.major()))) {
                listener.call(stage, step.asCall());
            }
            boolean isListed = rows.get(Key.toBytes(Space.FAILURES, 0, key.minor())) != null;
            boolean isOfProgram = vats.contains(key.major());
            if (isListed && step.isCall && stage == null && (isOfProgram || sessions.contains(key.major()))) {
                listener.failedCall(step.asCall());
            } else if (isListed && !step.isCall && isOfProgram && !HandOuts.owns(step)) {
                listener.failedStep(key.major(), step.object, step.message);
            }
            boolean hasFailed = step.isCall || isListed;
            if (vats.contains(key.major()) && !hasFailed && !HandOuts.owns(step)) {
                listener.step(
                        key.major(),
                        step.object,
                        step.message,
                        step.deadlineMillis == Act.Await.NEVER
                                ? OptionalLong.empty()
                                : OptionalLong.of(step.deadlineMillis));
            } else if (Names.isHost(step.object) && !hasFailed && !HandOuts.owns(step)) {
                listener.hostStep(step.message);
            }
        }

        private Decoder open(Rows.Row row) {
            return Store.open(rows, row.value(), _ -> {});
        }
    }
}
