package dev.vatline.kernel.turn;

import dev.vatline.base.CallId;
import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.frame.Sender;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.wire.Act;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Requester;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One message for one object, and all that its turn can read. It is valid only during that turn. */
public interface Delivery {
    /** One saved row of the object. */
    record SavedRow(byte[] key, Value value) {
        public int sizeBytes() {
            return key.length + value.sizeBytes();
        }
    }

    String vatName();

    /** Which program the vat runs, as {@link Act.MakeVat} named it. */
    String program();

    /** The {@linkplain Surroundings#versionOf version} that the vat had in the kernel that it has just come from, or empty. */
    default String earlierVersion() {
        return "";
    }

    /** The kernel that made the vat, or its stand-in if that has been abandoned. Its host takes all of the vat's requests, so they stay in order when the vat moves. */
    int birthKernel();

    long object();

    Value message();

    /** Whether the object saved this message itself, with {@link Act.Await}. */
    boolean isContinuation();

    /** What the client that sent this message to a {@linkplain Names#host host} may do. Null for any other message. */
    byte @Nullable [] grant();

    /** The id that the message's sender saved with it. Null for a step, an operator's retry, or a call from cluster version 4. */
    default @Nullable CallId callId() {
        return null;
    }

    /** The client's request that the turn stems from, if that is known. */
    default @Nullable Requester requester() {
        return null;
    }

    /** For a host alone: what the call counts against, which names the vat or the session that has made the request. */
    default @Nullable Charge charge() {
        return null;
    }

    /** For a host alone: the {@linkplain dev.vatline.kernel.link.EndClock stamp} of a request to create or end a vat. */
    default Stamp stamp() {
        return Stamp.NONE;
    }

    /** For a host alone: the highest such stamp that its kernel has given or heard of. */
    default Stamp latestStamp() {
        return Stamp.NONE;
    }

    /** For a service alone: how long its kernel's oldest sealed batch has waited for its commit, or zero if none does. */
    default long committingMillis() {
        return 0;
    }

    /** For a host alone: whether a request from its own kernel that may change a name waits at the gate. */
    default boolean isChangeAtGate(String name) {
        return false;
    }

    default @Nullable Sender sender() {
        return null;
    }

    /** Has this turn recorded, and all that follows from it. With no key, the kernel chooses one. From cluster version 6 on. */
    default void record(@Nullable String key) {}

    /** Says which jar runs the turn, in case it is recorded. */
    default void noteJar(String digest) {}

    /** The trace that the turn is in, if any. */
    default @Nullable Trace trace() {
        return null;
    }

    /** Since the epoch. It never goes back, even when leadership moves. It may be far behind, so it is only for labels. */
    long timeMillis();

    /** The same for a program. The turn takes effect only if that time is confirmed, or was never in doubt. */
    default long readTime() {
        return timeMillis();
    }

    /** If this is the retry of a turn that was parked for stopping a node: a time no later than that parking. Otherwise zero. */
    default long pardonedMillis() {
        return 0;
    }

    /** Whether this long has passed since a moment, without the steps that the kernel's time took on the word of a clock. */
    default boolean hasElapsed(long sinceMillis, long lengthMillis) {
        return timeMillis() - sinceMillis >= lengthMillis;
    }

    /** The object's fields as last saved. Null only for a {@linkplain Names#host host} that has saved none. */
    @Nullable
    Value state();

    @Nullable
    Value row(byte[] key);

    /** A row of this kernel's {@linkplain Names#host host}, where deployed programs are kept. */
    @Nullable
    Value hostRow(byte[] key);

    /** Up to {@code limit} of the object's rows with {@code from <= key < to}, in unsigned byte order. It stops early once their keys and values reach {@link Limits#PAGE_BYTES}. */
    List<SavedRow> rows(byte[] from, byte[] to, int limit, boolean descending);

    /** What a promise in the c-list has settled to, or null if the vat has not been told. */
    @Nullable
    Outcome outcome(long promise);

    /** As {@link #outcome}, but only to weigh it: a value's bytes may not be in memory, and a failure does not count as seen. */
    default @Nullable Outcome settled(long promise) {
        return outcome(promise);
    }

    /** Whether the turn has no message, and only loads its object and saves it again. That shows what an upgrade adds to it. */
    default boolean isIdle() {
        return false;
    }

    /**
     * Whether the turn runs only to show which rows it wants, and never takes effect. Rows that are not in memory seem absent to it,
     * and earlier messages may not have run. So it must be brief, and is not run at all if it could leave any trace.
     */
    default boolean isScout() {
        return false;
    }

    /** Says, before any row is read, that the turn can have effects outside its vat. It is then never undone to wait for the disk. */
    default void noteTrusted() {}

    /** The keys of the saved rows that an idle turn reads and puts again. */
    default List<byte[]> idleRows() {
        return List.of();
    }

    /** Says that the turn's result has a feed's entries, so it must arrive whatever their promises have settled to. */
    default void noteHandOut() {}

    /** The number by which a program knows a step that it can cancel. No other step's can be guessed from it. */
    default long timerOf(long step) {
        return step;
    }

    /** The reverse of {@link #timerOf}. A number that it never gave is the id of no step. */
    default long stepOf(long timer) {
        return timer;
    }

    /** Whether an object is in this turn's vat. */
    default boolean isInVat(long object) {
        return object == object();
    }

    /** Whether a call to an object of this turn's vat would need no other kernel, and would follow nothing that is under way. */
    default boolean isAtHand(long object) {
        return true;
    }

    /** Whether the turn may use {@link Act.Label}, which waits for cluster version 6. */
    default boolean keepsLabels() {
        return false;
    }

    /** Whether this kernel is at cluster version 7, and has nothing left for an {@link Act.SweepKin} to do. */
    default boolean hasSweptKin() {
        return true;
    }

    /** False if no reference of the vat's {@linkplain #isLabelled is labelled}. It reads no row. */
    default boolean mayHaveLabels() {
        return false;
    }

    /** The reference that the vat holds under a {@linkplain Act.Label label}, or {@link Names#NONE}. */
    default long labelled(LabelId label) {
        return Names.NONE;
    }

    /** Whether a reference has a label or a kin, or has settled to an object that has. */
    default boolean isLabelled(long reference) {
        return false;
    }

    /** The {@linkplain Act.NoteBreak break} that is noted beside a reference's label. */
    default Outcome.@Nullable Failure labelBreak(long reference) {
        return null;
    }

    /** Whether this is the plain id of a step that still waits, and was saved before its vat sealed its timers. */
    default boolean isUnsealedTimer(long timer) {
        return false;
    }

    /** A name that nothing has had before. */
    long fresh(Names.Kind kind);

    /** An id for an {@link Act.Await}. Any fresh one would do, but with this the kernel can save a row. */
    default long freshStep(long[] promises, long deadlineMillis) {
        return fresh(Names.Kind.RECORD);
    }

    /**
     * Random bits, drawn whenever the kernel is opened. Rows that were restored or went back count through the same names
     * again, so an id that leaves the cluster starts with these.
     */
    default long idPrefix() {
        return 0;
    }

    /**
     * Runs an action in the batch in which this turn takes effect, fails or is parked. A turn with large values takes effect in
     * a later batch than the one that it ran in, or never.
     */
    default void whenSaved(Runnable action) {
        action.run();
    }

    /**
     * Tells a listener whether the turn's acts took effect. They do not if they break a rule, or if the turn must wait and run again.
     * It is not told if the kernel stops while the turn waits.
     */
    default void whenDecided(Consumer<Boolean> listener) {
        listener.accept(true);
    }

    /** For a host alone. */
    default TopicReader topics() {
        throw new UnsupportedOperationException("there is no kernel");
    }

    /** One of a kernel's vats. */
    sealed interface Resident {
        long id();

        /** A program's vat, with its first object and the state of that. */
        record Named(long id, String name, String program, long root, Value state, boolean hasMoved)
                implements Resident {}

        /** A lasting session. */
        record Session(long id, String holder, String name) implements Resident {}

        record Nameless(long id) implements Resident {}
    }

    /** One of a vat's objects. A large state is not in memory. */
    record SavedObject(long name, Value state) {}

    /** Up to {@code limit} of the vat's objects with higher names, in order. The turn may call them. */
    default List<SavedObject> objects(long after, int limit) {
        return List.of();
    }

    /** For a host alone: up to {@code limit} of its kernel's vats with higher ids, in order. It may pass their roots on. */
    default List<Resident> residents(long afterId, int limit) {
        return List.of();
    }
}
