package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Store;
import java.util.HashMap;
import java.util.Map;

/**
 * Has this kernel's vats and clients take turns with its host, which is the directory.
 *
 * <p>A caller with many requests in the host's inbox has its next one wait at the gate, until the host has read those. Its
 * later requests name that one in their fences, so they wait behind it. Another's do only if they are
 * {@linkplain dev.vatline.kernel.link.NamedRequests about the same name}. Order thus never depends on the counts here, which
 * are not stored.
 */
public final class HostCallers {
    private static final int MOST_CALLERS = 4096;

    /** What a caller may have under way among the hosts: about 800 requests. Each kilobyte more delays its turn by a millisecond. */
    private static final long FREE_BYTES = 256 << 10;

    /** So a caller is slowed, and never stopped. */
    private static final long LONGEST_DELAY_MILLIS = 250;

    private static final class Caller {
        /** Since the hosts last kept up with it. */
        long requests;

        /** A request's charge goes with it from host to host, and is credited when it has been carried out. */
        long underWayBytes;

        long delayMillis() {
            return Math.clamp((underWayBytes - FREE_BYTES) >> 10, 0, LONGEST_DELAY_MILLIS);
        }
    }

    private final Store store;
    private final RunQueue agenda;
    private final Alarms alarms;
    private final Mailboxes mailboxes;
    private final long host;
    private final Map<Long, Caller> byFlow = new HashMap<>();

    /** 16, and fewer in tests with small parts. A caller first waits after the square of this. */
    private final int requestsInTurn;

    HostCallers(Store store, RunQueue agenda, Alarms alarms, Mailboxes mailboxes) {
        this.store = store;
        this.agenda = agenda;
        this.alarms = alarms;
        this.mailboxes = mailboxes;
        host = Names.systemVat(store.kernel());
        requestsInTurn = Math.ceilDiv(store.partBytes(), 8 << 10);
    }

    /**
     * Lets a request go on, now that the host has read its caller's earlier ones. Most requests lead to calls to other hosts, so
     * it first waits a little if those are behind with its caller's.
     */
    public void giveTurn(Mail.NextRequest next) {
        alarms.set(
                store.timeMillis() + callerOf(next.flow()).delayMillis(),
                new Alarms.Alarm(Alarms.Kind.REQUEST, next.flow(), store.fresh(Names.Kind.RECORD), next.position()));
    }

    public void ring(Alarms.Alarm alarm) {
        agenda.add(RunQueue.Kind.REQUEST, alarm.detail());
    }

    /** Whether a request from within this kernel, which could pass, must wait for its caller's next turn. */
    boolean holdsBack(Call request, long position) {
        if (agenda.flow() == host) {
            return false;
        }
        Caller caller = callerOf(agenda.flow());
        Charge charge = request.context().charge();
        caller.underWayBytes += charge == null || charge.vat() != agenda.flow() ? 0 : charge.bytes();
        if (++caller.requests % requestsInTurn != 0) {
            return false;
        }
        if (mailboxes.unreadMail(host) <= requestsInTurn / 2 && caller.delayMillis() == 0) {
            caller.requests = 0;
        }
        boolean waits = caller.requests > (long) requestsInTurn * requestsInTurn;
        if (waits) {
            mailboxes.post(host, new Mail.NextRequest(agenda.flow(), position));
        }
        return waits;
    }

    /** Follows any credit. One for another kind of call only lets its vat's requests go sooner. */
    void noteCredit(Charge charge) {
        Caller caller = byFlow.get(charge.vat());
        if (caller != null) {
            caller.underWayBytes = Math.max(0, caller.underWayBytes - charge.bytes());
        }
    }

    private Caller callerOf(long flow) {
        if (byFlow.size() >= MOST_CALLERS) {
            byFlow.clear();
        }
        return byFlow.computeIfAbsent(flow, _ -> new Caller());
    }
}
