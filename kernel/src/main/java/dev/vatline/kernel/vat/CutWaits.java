package dev.vatline.kernel.vat;

import dev.vatline.kernel.order.Connections;
import dev.vatline.kernel.order.Sending;
import dev.vatline.kernel.store.Table;
import java.util.Objects;

/**
 * Keeps each wait for a cut with its reference's connection. That changes when a promise settles or an object moves, so a
 * vat's waits are looked at again whenever one of its connections is cut.
 */
record CutWaits(Table<Continuation> continuations, Connections connections, Sending sending, Vats vats)
        implements Connections.CutListener {
    @Override
    public void refused(long vat) {
        for (long connection : connections.of(vat)) {
            for (long id : connections.awaitingCut(vat, (int) connection)) {
                Continuation wait = Objects.requireNonNull(continuations.peek(vat, id));
                // Format 2 did not save the reference.
                int present = wait.promises.length == 0 ? wait.connection : sending.homeOf(vat, wait.promises[0]);
                if (wait.promises.length > 0 && sending.isBroken(vat, wait.promises[0])) {
                    connections.cancelAwaitCut(vat, (int) connection, id);
                    vats.notice(vat, id);
                } else if (present != connection) {
                    connections.cancelAwaitCut(vat, (int) connection, id);
                    Objects.requireNonNull(continuations.edit(vat, id)).connection = present;
                    connections.awaitCut(vat, present, id);
                }
            }
        }
    }
}
