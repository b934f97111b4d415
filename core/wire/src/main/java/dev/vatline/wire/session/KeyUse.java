package dev.vatline.wire.session;

/** How far the first request with an idempotency key has got. */
public enum KeyUse {
    NONE,

    /** It is saved, but some of the promises that it uses have not settled. */
    OPEN,

    /** Calls on its targets' objects now follow it. */
    SENT,

    /** The call that makes its result has been answered too. */
    ANSWERED
}
