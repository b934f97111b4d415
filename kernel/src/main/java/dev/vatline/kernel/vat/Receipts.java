package dev.vatline.kernel.vat;

import dev.vatline.kernel.order.Connections;
import dev.vatline.kernel.order.Debt;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Slows a client by telling it late that its requests are saved: it sends only so much before it hears. The requests
 * themselves, and all that the client is told, go on at once. This is not stored.
 */
final class Receipts {
    private static final int MOST_DEBTS = 4096;
    private static final int REQUESTS_PER_DEBT = 64;

    /** A client that heard of all its requests at once would send as many again at once. */
    private static final int DEBTS_PER_PAYMENT = 8;

    private static final int WARNING_MILLIS = 50;

    /** The requests from {@code first} on are not reported until this is paid. */
    private record Owed(long first, Debt debt) {}

    private final Deque<Owed> owed = new ArrayDeque<>();
    private long nextWarningMillis;

    void add(long request, Debt debt) {
        Owed last = owed.peekLast();
        if (last != null && debt.isPaid()) {
            debt.keepPlaceBehind(last.debt);
        }
        if (last != null && (owed.size() >= MOST_DEBTS || request - last.first < REQUESTS_PER_DEBT)) {
            last.debt.add(debt);
        } else if (!debt.isPaid()) {
            owed.add(new Owed(request, debt));
        }
    }

    /** Pays for the time that has passed, and returns how long to wait before paying again, or zero if all is paid. */
    long payOff(long session, Connections connections) {
        for (int paid = 0; !owed.isEmpty(); paid++) {
            if (paid == DEBTS_PER_PAYMENT) {
                return 1;
            }
            Debt oldest = owed.getFirst().debt;
            long waitMillis = connections.payOff(session, oldest);
            if (waitMillis > 0) {
                return waitMillis;
            }
            owed.removeFirst();
            if (!owed.isEmpty()) {
                owed.getFirst().debt.follow(oldest);
            }
        }
        return 0;
    }

    /** Whether to tell the client to have less under way, which takes effect long before it misses its receipts. */
    boolean takeWarning(long session, Connections connections, long nowMillis) {
        if (owed.isEmpty() || nowMillis < nextWarningMillis || !connections.isAhead(session, owed.getLast().debt)) {
            return false;
        }
        nextWarningMillis = nowMillis + WARNING_MILLIS;
        return true;
    }

    /** Whether the latest request that left a debt went to a link that is still crowded. */
    boolean crowdsLink(long session, Connections connections) {
        return !owed.isEmpty() && connections.crowdsLink(session, owed.getLast().debt);
    }

    /** The last request that the client may hear is saved. */
    long reportable(long savedRequest) {
        return owed.isEmpty() ? savedRequest : owed.getFirst().first - 1;
    }
}
