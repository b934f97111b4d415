package dev.vatline.kernel.order;

/** All that the ordering protocol needs of vats. */
public interface Mailboxes {
    /** Whether a vat exists and is not ending. */
    boolean isOpen(long vat);

    /** Adds mail to an open vat's inbox, and returns its index. */
    long post(long vat, Mail mail);

    /** Has the vat act on a promise that has settled, before it reads more mail. */
    void noteSettled(long vat, long promise);
}
