package dev.vatline.client;

import dev.vatline.base.Names;
import dev.vatline.wire.session.Event;
import java.util.ArrayDeque;

/** The serial numbers that the kernel has lent for fresh names, used in rising order. */
final class Leases {
    private final ArrayDeque<Event.Lease> leases = new ArrayDeque<>();
    private int kernel;
    private int usedOfFirst;
    private long available;

    void add(int lender, Event.Lease lease) {
        kernel = lender;
        leases.add(lease);
        available += lease.serials();
    }

    boolean has(long serials) {
        return available >= serials;
    }

    long fresh(Names.Kind kind) {
        Event.Lease first = leases.element();
        long serial = first.firstSerial() + usedOfFirst++;
        available--;
        if (usedOfFirst == first.serials()) {
            leases.remove();
            usedOfFirst = 0;
        }
        return Names.of(kernel, serial, kind);
    }
}
