package dev.vatline.kernel.vat;

import dev.vatline.kernel.order.HeapClaims;

/**
 * Why a whole vat takes no further step now. A vat that waits keeps its mail in order, and holds up no other. It either looks again
 * after {@link #pollMillis}, or is woken by whatever ends the wait. One object waits in {@link ObjectThrottle} or {@link Parking} instead.
 */
public enum Wait {
    /** It can go on. */
    NONE,
    /** It has nothing to do. */
    MAIL,
    /** It has stopped to leave this kernel. It counts as scheduled, so that no mail wakes it. */
    MOVE,
    /** An operator has {@linkplain PausedVats paused} it. */
    PAUSED,
    /** Its program has yet to be loaded. */
    PROGRAM(25),
    /** Its last turn read a time that has yet to be {@linkplain TimeWaits confirmed}. */
    TIME,
    /** Its next turn needs {@linkplain HeapWaits memory} that others have claimed. */
    HEAP(HeapClaims.POLL_MILLIS),
    /** Its next turn needs {@linkplain DiskWaits rows} that are being fetched. */
    ROWS,

    /** The large values of its last turn are {@linkplain HeldTurns being written}. */
    LARGE_VALUES,
    /** It is a session whose client is behind with its events. */
    CLIENT;

    /** Zero if the vat is woken. */
    public final long pollMillis;

    Wait() {
        this(0);
    }

    Wait(long pollMillis) {
        this.pollMillis = pollMillis;
    }
}
