package dev.vatline.kernel.vat;

import dev.vatline.kernel.order.Connections;
import dev.vatline.kernel.order.Sending;
import dev.vatline.kernel.store.Table;
import java.util.Objects;

/**
 * Keeps each wait for a cut with its reference's connection. That changes when a promise settles or an object moves, so a
 * vat's waits are looked at again whenever one of its connections is cut. That goes a page at a time, and the vat takes no turn
 * and reads no mail meanwhile, so each wait is judged by what the vat knew at the cut.
 */
public record CutWaits(Table<Continuation> continuations, Connections connections, Sending sending, Vats vats) {
    public boolean isSweeping(long vat) {
        return connections.sweepOf(vat) != null;
    }

    /** Looks at the next page of a vat that {@linkplain #isSweeping is sweeping}. */
    public void sweep(long vat) {
        Connections.Sweep sweep = Objects.requireNonNull(connections.sweepOf(vat));
        long[] page = connections.awaitingCut(vat, sweep.connection(), sweep.fromId());
        for (long id : page) {
            follow(vat, id);
        }
        if (page.length == 0) {
            connections.sweepPast(vat, sweep.connection());
        } else {
            connections.advanceSweep(vat, new Connections.Sweep(sweep.connection(), page[page.length - 1] + 1));
        }
    }

    /** Runs a wait that was saved without its reference, as a cut would. Returns whether there is one. */
    public boolean runOld(long vat, long id) {
        Continuation wait = continuations.peek(vat, id);
        if (wait == null || !wait.isOldCutWait()) {
            return false;
        }
        connections.cancelAwaitCut(vat, wait.connection, id);
        vats.notice(vat, id);
        return true;
    }

    private void follow(long vat, long id) {
        Continuation wait = Objects.requireNonNull(continuations.peek(vat, id));
        int present = wait.isOldCutWait() ? wait.connection : sending.homeOf(vat, wait.promises[0]);
        if (wait.promises.length > 0 && sending.isBroken(vat, wait.promises[0])) {
            connections.cancelAwaitCut(vat, wait.connection, id);
            vats.notice(vat, id);
        } else if (present != wait.connection) {
            connections.cancelAwaitCut(vat, wait.connection, id);
            Objects.requireNonNull(continuations.edit(vat, id)).connection = present;
            connections.awaitCut(vat, present, id);
        }
    }
}
