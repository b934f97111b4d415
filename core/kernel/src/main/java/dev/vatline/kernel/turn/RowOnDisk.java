package dev.vatline.kernel.turn;

/** A {@link Delivery} throws this to end a turn that must wait for the disk. Whatever its program makes of it, the turn has no effect and runs again. */
public final class RowOnDisk extends Error {
    public RowOnDisk() {
        super("the turn runs again when a row has been read from the disk", null, false, false);
    }
}
