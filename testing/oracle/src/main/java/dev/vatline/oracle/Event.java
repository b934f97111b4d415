package dev.vatline.oracle;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One thing that a program did or saw. A history needs only {@link Sent} and {@link Delivered}. Each other kind that it
 * records lets the oracle demand more.
 */
public sealed interface Event {
    /** The vat made an object or a promise. Calls on the object may fail only if this vat has {@link Ended}. */
    record Created(Ref ref) implements Event {}

    /** The resolver of a promise that the vat has made. */
    record Decides(Ref resolver, Ref promise) implements Event {}

    /** The vat sent a message, under a name of its own choice that is unique in the history. */
    record Sent(
            String message,
            Ref target,
            List<Ref> arguments,
            @Nullable Ref result) implements Event {}

    /** The turn for this message will throw. Its sender says so, because such a turn can record nothing durably. */
    record WillThrow(String message, String cause) implements Event {}

    /**
     * A turn began.
     *
     * @param untold promises that the vat holds, and that this turn finds it has not been told of
     */
    record Delivered(String message, Ref object, List<Ref> arguments, List<Ref> untold) implements Event {}

    /** The turn for a message ended. */
    record Returned(String message, Result result) implements Event {}

    /** The vat used the resolver of a promise. Where several race, each must resolve it to different data. */
    record Resolved(Ref promise, Result result) implements Event {}

    /** The vat saw what a promise has settled to. */
    record Told(Ref promise, Result result) implements Event {}

    /** These are now all the promises that one object of the vat has saved, and any of its other references. */
    record Holds(Ref holder, List<Ref> refs) implements Event {}

    /** The vat asked to be woken once, when {@code needed} of the promises have settled or at the deadline. */
    record Awaited(String id, Ref object, List<Ref> promises, int needed, long deadlineMillis) implements Event {
        public static final long NEVER = Long.MAX_VALUE;
    }

    /** The step that a wait will run has these references, and so the vat holds them until the wait ends. */
    record Carries(String id, List<Ref> refs) implements Event {}

    /** The vat was woken, and found that these of the wait's promises had not settled. */
    record Woken(String id, List<Ref> untold) implements Event {}

    /** The vat withdrew a wait that had not woken it. */
    record Cancelled(String id) implements Event {}

    /** The turn for a message or a wait was undone by a fault, and is to run again before the object's others. */
    record Parked(String id, Ref object) implements Event {}

    /** A wait's turn was undone, and is to run again. Its object's other turns need not wait for it. */
    record ParkedAlone(String id) implements Event {}

    /** Someone asked for a vat to be ended. From some moment on, its calls and waits may come to nothing. */
    record Ended(String vat) implements Event {}

    /** Sources may be slowed in this run, so one object's waits may fall behind the calls to another. */
    record MayBePaced() implements Event {}

    /**
     * Connections may be cut in this run. Then a send may be refused if it depends on a vat that was {@link Cut}, with a
     * cause that contains this text, and {@linkplain CutReach its target} may be passed on broken.
     */
    record MayBeCut(String cause) implements Event {}

    /**
     * The cluster was restored at this true time. A call behind a promise whose resolver is dropped later may have run in the old one.
     *
     * @param cause that of such a promise's failure
     */
    record Restored(long millis, String cause) implements Event {}

    /** Some connection of this vat was cut, at some time. */
    record Cut(String vat) implements Event {}

    /**
     * Kernels are lost in this run. A send that {@linkplain LossReach depends on them} may be lost or refused, and such a
     * promise or reference may break. What follows a missing send must not run, unless the reference was let go or renewed.
     *
     * @param vats all that were ever on those kernels. Those that were lost with them have also {@link Ended}.
     * @param fromMillis when they were first given up, by a sound clock
     * @param causes texts of which the cause of such a failure contains one
     */
    record MayBeLost(Set<String> vats, long fromMillis, List<String> causes) implements Event {}

    /** A vat of {@link MayBeLost} had left those kernels for good by this true time. What it gets or decides later is a survivor's. */
    record Escaped(String vat, long millis) implements Event {}

    /** An operator may have broken this promise after kernels were lost. It is then as if it had depended on them. */
    record MayBeBroken(Ref promise) implements Event {}

    /**
     * Between these true times, all lost kernels had been repaired. A call that is then sent to a surviving object may be
     * stranded, but is never refused as if the object were lost.
     *
     * @param refusal a text that the cause of such a refusal contains
     */
    record Repaired(long fromMillis, long untilMillis, String refusal) implements Event {}

    /** The vat mended a reference that a cut may have broken. */
    record Renewed(Ref ref) implements Event {}

    /** Money entered the system. */
    record Minted(long cents) implements Event {}

    /** A call carries money, which its sender takes back unless the call has or may have run. */
    record Paid(String message, long cents) implements Event {}

    /** What an account holds now. */
    record Balance(String account, long cents) implements Event {}

    /** A table was measured, and may have at most {@code limit} entries at that moment. */
    record Counted(String table, long entries, long limit) implements Event {}

    /** A sound clock read this during the step, and the vat's own may differ from it by at most {@code slackMillis}. */
    record Timed(long trueMillis, long slackMillis) implements Event {}

    /** A program or its host saw for itself that something is wrong. */
    record Complained(String complaint) implements Event {}
}
