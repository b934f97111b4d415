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

    /** The requests from {@code first} on are not reported until this is paid. */
    private record Owed(long first, Debt debt) {}

    private final Deque<Owed> owed = new ArrayDeque<>();

    void add(long request, Debt debt) {
        if (owed.size() >= MOST_DEBTS) {
            owed.getLast().debt.add(debt);
        } else if (!debt.isPaid()) {
            owed.add(new Owed(request, debt));
        }
    }

    /** Pays for the time that has passed, and returns how long to wait before paying again, or zero if all is paid. */
    long payOff(long session, Connections connections) {
        while (!owed.isEmpty()) {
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

    /** Whether the latest request that left a debt is still ahead of its link or of a busy vat. */
    boolean isAhead(long session, Connections connections) {
        return !owed.isEmpty() && connections.isAhead(session, owed.getLast().debt);
    }

    /** The last request that the client may hear is saved. */
    long reportable(long savedRequest) {
        return owed.isEmpty() ? savedRequest : owed.getFirst().first - 1;
    }
}
