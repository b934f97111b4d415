package dev.vatline.kernel.order;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** All that the ordering protocol needs of vats. */
public interface Mailboxes {
    /** Whether a vat exists and is not ending. */
    boolean isOpen(long vat);

    /** Adds mail to an open vat's inbox, and returns its index. */
    long post(long vat, Mail mail);

    /** The same for any vat. Returns whether it was open. */
    boolean postIfOpen(long vat, Mail mail);

    /** Has a vat act on a promise that has settled, or on a continuation that is ready, before it reads more mail. */
    void notice(long vat, long name);

    /** Has a vat {@linkplain Connections#giveRoomToOne give out} a connection's room between its turns. Returns false if it takes none. */
    boolean offerRoom(long vat, int connection);

    /** Whether a vat has many answers that it has yet to read, in a kernel that is behind. */
    boolean isBehindWithAnswers(long vat);

    /** The length of an open vat's inbox. */
    long unreadMail(long vat);

    /** Follows a call's arrival. Returns what says how long the vat's callers should wait, or null if its inbox has not been long. */
    @Nullable
    LongSupplier watchInbox(long vat);

    /** About how much mail waits for nothing but the processor. */
    long runnableMail();

    /** What a vat is called, or nothing if it has ended. */
    String nameOf(long vat);

    /** Has a vat that is here take a step, though it may have no mail. */
    void wake(long vat);
}
