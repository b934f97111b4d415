package dev.vatline.kernel.vat;

import dev.vatline.kernel.session.Principal;
import dev.vatline.kernel.turn.Names;

/** One client connection, and how much it has been told. It is not stored. */
final class Attachment {
    final long connection;
    final Principal principal;
    final Receipts receipts = new Receipts();

    /** {@link Names#NONE} until it attaches, and again once it is over. */
    long session = Names.NONE;

    boolean isOver;
    boolean isGreeted;
    long eventsSent;
    long savedSent;

    Attachment(long connection, Principal principal) {
        this.connection = connection;
        this.principal = principal;
    }
}
