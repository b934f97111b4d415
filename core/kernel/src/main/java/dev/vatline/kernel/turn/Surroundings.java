package dev.vatline.kernel.turn;

import dev.vatline.wire.Value;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What a kernel asks the code above it, apart from running turns. */
public interface Surroundings {
    /**
     * The program of a service's vat. Its turns only pass calls to the outside, so the promise that one returns can still fail
     * as not run. No deployed program can have this name.
     */
    String SERVICE = "*service";

    /** No quota is smaller, so none is looked up for a smaller vat. A vat is also weighed each time it has written this much. */
    long LEAST_QUOTA_BYTES = 64 << 10;

    /** For programs that have no versions and no directory. */
    Surroundings NONE = new Surroundings() {};

    /**
     * Whether a vat's next turn could start at once. If not, its code is being loaded on another thread, and the kernel
     * asks again later.
     *
     * @param vat has no object and no message
     */
    default boolean isReady(Delivery vat) {
        return true;
    }

    /** Whether all of a program's vats are known to be {@linkplain #isReady ready}, so that none need be asked about. */
    default boolean hasLoaded(String program) {
        return false;
    }

    /**
     * The message that asks a host to move a vat for the sake of balance, or null if there is none.
     *
     * @param vat has no object and no message
     */
    default @Nullable Value requestToMove(Delivery vat, int kernel) {
        return null;
    }

    /**
     * Which version of its program runs a vat's turns here, or empty if there is only one.
     *
     * @param vat has no object and no message
     */
    default String versionOf(Delivery vat) {
        return "";
    }

    /** Whether the jar that ran a turn some time ago could run it now. */
    default boolean stillRuns(Delivery turn, String digest) {
        return true;
    }

    /** Whether this kernel has yet to switch to a vat's {@linkplain Delivery#earlierVersion earlier version}. */
    default boolean isBehind(Delivery vat) {
        return false;
    }

    /** The message that has a host add to the audit log, or null if there is none. */
    default @Nullable Value requestToAudit(Delivery host, List<Object> entry, boolean isCopy) {
        return null;
    }

    /** The services in this kernel that have calls to answer. {@code isHere} takes an object. */
    default List<Unanswered> unanswered(long nowMillis, LongPredicate isHere) {
        return List.of();
    }

    /** 64 bits that no caller can guess, to start ids and to seal a vat's timers. With zero those are not sealed. */
    default long newSecret() {
        return 0;
    }

    /** Whether a kernel is known to take no new vats. */
    default boolean isRetiring(int kernel) {
        return false;
    }

    /** Whether the cluster is known to have, or to have had, a kernel of this number. */
    default boolean isKernel(int kernel) {
        return true;
    }

    /** Whether the hosts open lasting sessions, so that each is in one kernel. If not, a client's first attach does. */
    default boolean hasDirectory() {
        return false;
    }

    /** The names in the directory for which a message to a host must keep its place among other callers' requests. */
    default List<NameUse> namesIn(Value request) {
        return List.of();
    }

    default NameChange changeIn(Value request) {
        return NameChange.NONE;
    }

    /** Whether a vat that runs a program must take no turn for now. It can change at any time. */
    default boolean isPaused(String vat) {
        return false;
    }

    /** The names and prefixes that are paused. {@link #isPaused} changes only with these. */
    default List<String> pauses() {
        return List.of();
    }

    /** How much a vat may have saved. It can change at any time. */
    default long quotaBytes(String vat, int kernel) {
        return Long.MAX_VALUE;
    }

    /** Whether the calls that stem from a holder's requests say so. None do before cluster version 6. */
    default boolean carriesCaller(String holder) {
        return false;
    }

    /** Whether a message from outside can lead to a program that asks for its caller. */
    default boolean needsCaller(Value message, boolean isForHost) {
        return true;
    }

    /** Whether the cluster came from a backup. */
    default boolean isRestored() {
        return false;
    }

    /** The message that has a host finish the raise to cluster version 7, or null if there is none. */
    default @Nullable Value requestToFinishRaise() {
        return null;
    }

    /** The message that has a host offer a topic's entries to its subscribers, or null if there is none. */
    default @Nullable Value requestToOffer(String topic) {
        return null;
    }
}
