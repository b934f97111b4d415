package dev.vatline.api;

import dev.vatline.api.spi.CurrentTurn;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An object in a vat. Each message to it is one <em>turn</em>: its fields are loaded, the method runs, and the fields,
 * rows and sends are saved together. If the method throws, none of them are. Fields marked {@code transient} last for
 * one turn.
 *
 * <p>A new object is made with {@code new}, and becomes reachable when it is returned, passed or saved. Only its one
 * {@link Remote} interface can be called.
 *
 * <p>Nothing blocks. To go on later, an object saves a message to itself, called a <em>step</em>: {@code
 * after(paid).settle(cents, paid)}. A step runs whether the promises succeeded or failed, and its result is a promise
 * like any other.
 *
 * @param <S> an interface that this class implements and that lists its steps, or {@code Void} if it has none. It is
 *     not remote, so no one else can call them.
 */
public abstract class Durable<S> {
    @SuppressWarnings("this-escape") // Only its identity is recorded.
    protected Durable() {
        CurrentTurn.get().constructing(this);
    }

    /** Runs a step once all of these have settled. */
    protected final S after(Remote... promises) {
        return after(List.of(promises));
    }

    /** Runs a step once all of these have settled. */
    protected final S after(Collection<? extends Remote> promises) {
        return CurrentTurn.get().await(this, promises, promises.size(), null);
    }

    /** Runs a step once the first of these has settled. */
    protected final S afterAny(Remote... promises) {
        return CurrentTurn.get().await(this, List.of(promises), 1, null);
    }

    /**
     * Runs a step once all of these have settled, or the time is up. A timeout cancels no call: the step can see that a
     * promise {@linkplain Promise#isSettled has not settled}, and wait for it again.
     */
    protected final S within(Duration timeout, Remote... promises) {
        return afterSome(promises.length, List.of(promises), timeout);
    }

    /** Runs a step once {@code needed} of these have settled, or the time is up. A null timeout never ends. */
    protected final S afterSome(int needed, Collection<? extends Remote> promises, @Nullable Duration timeout) {
        return CurrentTurn.get().await(this, promises, needed, timeout == null ? null : timeAfter(timeout));
    }

    /** Runs a step after a delay. */
    protected final S after(Duration delay) {
        return at(timeAfter(delay));
    }

    /** Runs a step at a time, or as soon after it as possible. */
    protected final S at(Instant time) {
        return CurrentTurn.get().await(this, List.of(), 1, time);
    }

    /** Runs a step in a later turn, so that other messages get theirs. */
    protected final S later() {
        return after(List.of());
    }

    /** A delayed step that can be cancelled: {@code expiry = schedule(delay, steps -> steps.expire(id))}. */
    protected final Timer schedule(Duration delay, Consumer<S> step) {
        return CurrentTurn.get().schedule(this, timeAfter(delay), step);
    }

    /**
     * A promise that resolves when little is under way on a reference's connection. A producer that waits for it between
     * batches, each under half of the soft limit, is never slowed or cut for what it has under way. It still goes no faster
     * than its receiver, and shares the cap between two kernels. See docs/concepts/overload.md.
     */
    protected static Promise<Void> room(Remote reference) {
        return CurrentTurn.get().room(reference);
    }

    /**
     * Runs a step when the connection that a reference uses is cut for holding too much. The wait keeps this object and
     * the reference alive, so cancel it when it is no longer wanted.
     */
    protected final Timer whenCut(Remote reference, Consumer<S> step) {
        return CurrentTurn.get().whenCut(this, reference, step);
    }

    /**
     * Mends a reference that broke when a call on it was {@linkplain Failure#isCut refused by a cut}. Later calls follow
     * those that were saved before the cut. Wait for {@link #room} first, or the next call breaks it again.
     */
    protected static void renew(Remote reference) {
        CurrentTurn.get().renew(reference);
    }

    /** The time of this turn, to the millisecond. It never goes back. */
    protected static Instant now() {
        return CurrentTurn.get().now();
    }

    /**
     * A positive number that this cluster has never given out before. It is not secret. Another cluster may give the same, even
     * one restored from the same backup, so use {@link #globalId} for an id that leaves the cluster. See
     * docs/concepts/failure-model.md for a kernel whose folders are all put back to earlier copies.
     */
    protected static long uniqueId() {
        return CurrentTurn.get().uniqueId();
    }

    /** An id that no cluster gives out twice, whatever is restored or overridden. It is not secret. */
    protected static UUID globalId() {
        return CurrentTurn.get().globalId();
    }

    protected static String vatName() {
        return CurrentTurn.get().vatName();
    }

    /**
     * Who asked for this turn, through any calls and steps. A step or a timer has the caller of the turn that saved it, and never that
     * of whoever settled its promises.
     *
     * @throws Caller.Unknown if the turn stems from no known request
     */
    protected static Caller caller() {
        return CurrentTurn.get().caller();
    }

    /**
     * Appends an item to a topic. It is saved with this turn, and every subscriber gets it as an {@link Event}, after this vat's earlier
     * ones. It must be a value with no references, of up to 256 KiB. See docs/develop/events.md.
     */
    protected static void emit(String topic, Object item) {
        CurrentTurn.get().emit(topic, item);
    }

    protected static <T extends @Nullable Object> Deferred<T> newPromise() {
        return CurrentTurn.get().newPromise();
    }

    protected static Directory directory() {
        return CurrentTurn.get().directory();
    }

    /** The initial value of a {@link Table} field. */
    protected final <K, V> Table<K, V> table() {
        return CurrentTurn.get().table(this);
    }

    /**
     * A reference to this object or to a new one, whose calls are messages. For a new object with several remote
     * interfaces, this also chooses the one that can be called. If the object already has an interface with more methods,
     * the reference can be called, but not passed or saved.
     */
    protected static <T extends Remote> T export(Class<T> type, T object) {
        return CurrentTurn.get().export(type, object);
    }

    /** A delay that passes either end of time stops there. */
    private static Instant timeAfter(Duration delay) {
        try {
            return now().plus(delay);
        } catch (ArithmeticException | DateTimeException _) {
            return delay.isNegative() ? Instant.MIN : Instant.MAX;
        }
    }

    /** An object is equal to itself and to the references that name it. */
    @Override
    public final boolean equals(@Nullable Object other) {
        return this == other || (other instanceof Remote && !(other instanceof Durable) && other.equals(this));
    }

    @Override
    public final int hashCode() {
        return Long.hashCode(CurrentTurn.get().nameOf(this));
    }
}
