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
import dev.vatline.kernel.vat.MoveOut;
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
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Finds what programs have saved and sent in a consistent cut, each thing exactly once. It changes nothing. */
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

    private final Listener listener;
    private final LinkSurvey links = new LinkSurvey();
    private boolean isWhole = true;

    public CutReader(Listener listener) {
        this.listener = listener;
    }

    /** Whether {@link #start} needs a row. */
    public static boolean needsAtStart(byte[] key) {
        return key[0] != (byte) 0xFF && !LARGE.contains(Space.of(key));
    }

    /** Starts on a kernel, with the rows that it {@linkplain #needsAtStart needs}. The result takes all its rows, in order. */
    public Consumer<Rows.Row> start(int kernel, Rows rows) {
        links.read(kernel, rows);
        Space.LEAVING_VATS.forEach(rows, (_, in) -> isWhole &= MoveOut.read(in).phase != MoveOut.Phase.STOPPED);
        Space.HELD.forEach(rows, (_, in) -> frame(Stage.PROMISE, Frame.read(in)));
        Space.INBOXES.forEach(rows, (_, in) -> {
            if (Mail.read(in) instanceof Mail.Delivery(Call call)) {
                listener.call(Stage.INBOX, call);
            }
        });
        Space.PACED_CALLS.forEach(rows, (_, in) -> listener.call(Stage.PACED, Call.readFields(in)));
        Set<Long> parked = new HashSet<>();
        Space.STALLS.forEach(rows, (key, in) -> {
            if (Parking.Stall.read(in).parked != Names.NONE) {
                parked.add(key.minor());
            }
        });
        // An object also stalls while it waits to send near the cap, or for a large turn to be written.
        LongFunction<Stage> stageOfStall = owner -> parked.contains(owner) ? Stage.PARKED : Stage.INBOX;
        Space.STALLED_CALLS.forEach(
                rows, (key, in) -> listener.call(stageOfStall.apply(key.major()), Call.readFields(in)));
        Space.OPEN_CALLS.forEach(rows, (_, in) -> listener.call(Stage.CLIENT, Call.readFields(in)));
        return new SavedRows(kernel, rows, stageOfStall)::read;
    }

    /**
     * Reports the calls between kernels. Returns false if a moving vat had stopped in one kernel and not started in the
     * next. Nothing that was reported may then be used.
     */
    public boolean finish() {
        for (Envelope envelope : links.underWay().toList()) {
            isWhole &= !(envelope.frame() instanceof MoveFrame.Cut);
            frame(Stage.LINK, envelope.frame());
        }
        return isWhole;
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

        /** Where each saved message that is ready to run waits. A kept call is there only once it has been retried. */
        private final Map<Long, Stage> ready = new HashMap<>();

        SavedRows(int kernel, Rows rows, LongFunction<Stage> stageOfStall) {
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
            Space.NOTICES.forEach(rows, (_, in) -> ready.put(in.name(), Stage.INBOX));
            Space.PACED_CONTINUATIONS.forEach(rows, (_, in) -> ready.put(in.name(), Stage.PACED));
            Space.STALLED_STEPS.forEach(
                    rows, (key, in) -> ready.put(Parking.StalledStep.read(in).id(), stageOfStall.apply(key.major())));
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
            Stage stage = step.isCall ? ready.get(key.minor()) : null;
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
