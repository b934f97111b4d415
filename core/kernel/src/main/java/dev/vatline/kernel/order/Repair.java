package dev.vatline.kernel.order;

import java.util.List;

/**
 * One thing that a {@link Survey} has found a kernel must do, because others were abandoned. Each stays right however
 * much later it is done, as long as it is done once.
 */
public sealed interface Repair {
    /** Corrects a count in two parts. The second waits for the frames that were on their way to add to it. */
    record Weight(long name, long now, long later, long[] after) implements Repair {}

    /** Fails a watcher that nothing will answer, or whose holder's calls and close could not follow the answer. */
    record Answer(long holder, long ticket) implements Repair {}

    /**
     * Sends the close that a seam will never get.
     *
     * @param place where the holder's calls wait, or {@code Names.NONE} if none is left on the old path
     */
    record Close(long place, long ticket, boolean isSpliced) implements Repair {}

    /** As {@link Answer}, for an entry whose vat has moved since it watched. */
    record Tell(long vat, long promise, long ticket) implements Repair {}

    /** Lets an entry go that {@link Answer} or {@link Tell} has failed, now that none of its calls is left. */
    record Unpin(long holder, long promise) implements Repair {}

    /** Drops an undone call that its vat has taken along, if the record that would list it or drop it is lost. */
    record DropCall(long vat, long call) implements Repair {}

    /** Drops an undone call that waits for the verdict of a lost caller. */
    record DropUndone(long place) implements Repair {}

    /** Deletes a ticket that a vat left behind before it was lost. */
    record Disown(long ticket) implements Repair {}

    /** Turns a reference to where its object has moved, since the way there led through an abandoned kernel.
     * With no holder, it only tells the kernel.
     */
    record Redirect(long holder, long object, int home) implements Repair {}

    /** Gives a connection the credit for calls that are lost. */
    record Credit(long vat, int connection, long bytes) implements Repair {}

    /** Breaks a reference if it still follows a position that is lost or stranded. */
    record Strand(long holder, long name, long position) implements Repair {}

    /** Lets calls run again on a reference that followed such a position, or on a lane that a loss has broken. */
    record Renew(long holder, long name) implements Repair {}

    /** Forgets a stranded position that nothing names. */
    record Forget(int home, long position) implements Repair {}

    /**
     * Strands the frames that wait for an abandoned kernel's. It comes after all weights, since those frames use them.
     *
     * @param hasRelays whether a call that it relayed may be under way. Another of these then says when none is.
     */
    record GiveUp(int kernel, boolean hasRelays) implements Repair {}

    /**
     * Changes where a kernel sends a vat's frames, unless that has changed since the survey.
     * Either kernel may be the vat's lost maker, which stands for no row.
     */
    record Repoint(long vat, int from, int to) implements Repair {}

    /** Has a vat that has moved ask again for an answer whose way led through an abandoned kernel. */
    record Rewatch(long vat, long promise, long ticket) implements Repair {}

    /** Deletes one of the {@link KeptAnswers}, and sends it to its vat's home if it is awaited. */
    record PassAnswer(long vat, long result, boolean isAwaited, int home) implements Repair {}

    /**
     * Some repairs, to be made together and once.
     *
     * @param previous the id of the last batch that the kernel had made when it was surveyed, or of the one before this
     * @param holdsMoves whether a survey may follow, so that vats should stay where they are for now
     */
    record Batch(long previous, long id, List<Repair> repairs, boolean holdsMoves) {}
}
