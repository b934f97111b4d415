package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.wire.Outcome;

/** All that the ordering protocol needs of the operator's list of failures. */
public interface FailureList {
    /** Ends the key of an undone call that goes when its result's place does. */
    long WITH_PLACE = 0;

    /** Ends the key of one that waits for its maker's verdict. */
    long KEPT = 1;

    /** Lists a failure that has no call to send again, and that belongs to no vat. */
    default void add(Outcome.Failure failure) {
        add(Names.NONE, failure, 1);
    }

    /** Lists one with a vat that took or made the call, wherever that is by now. With {@link Names#NONE} it stays in this kernel. */
    void add(long vat, Outcome.Failure failure, long times);

    /** The holder of a c-list if its failures move with it, and otherwise {@link Names#NONE}. Only such a name may go into a frame. */
    long ownerFor(long holder);

    /** Lists the call that was undone when a promise failed, and returns false if none was kept. */
    boolean addUndoneCall(long promise);

    /** Lets a promise's undone call, if any, outlast its place. */
    void keepUndoneCall(long promise);

    /** Drops a promise's undone call, if any. */
    void dropUndoneCall(long promise, boolean evenIfKept);
}
