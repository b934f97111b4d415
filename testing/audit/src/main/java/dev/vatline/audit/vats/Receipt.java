package dev.vatline.audit.vats;

/** A delivery, with what the receiver knew of a promise that the note came through. */
public record Receipt(int id, long stamp, boolean pipelined, Knowledge knowledge) {
    /** The state of that promise in the receiver's vat. */
    public enum Knowledge {
        NOT_HELD,
        SETTLED,
        UNSETTLED
    }
}
