package dev.vatline.runtime.program;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The turns that this process has lately aborted. On a busy machine one can last so long that its kernel's followers
 * elect another leader before the failure is saved, and that leader runs it again. So that this ends, a node that leads
 * again and meets the same turn gives it very little time.
 */
public final class Runaways {
    private static final Duration MEMORY = Duration.ofMinutes(1);
    private static final int MAX_REMEMBERED = 1024;

    /** @param opening stands for the kernel's leadership in which it ran */
    private record Runaway(int messageHash, Object opening, long nanos) {
        boolean isForgotten() {
            return System.nanoTime() - nanos > MEMORY.toNanos();
        }
    }

    private final Map<Long, Runaway> byObject = new ConcurrentHashMap<>();

    /** For one opening of a kernel. */
    public Programs around(Programs programs) {
        Object opening = new Object();
        return delivery -> Names.isHost(delivery.object()) ? programs.run(delivery) : run(programs, delivery, opening);
    }

    private Turn run(Programs programs, Delivery delivery, Object opening) {
        Runaway earlier = byObject.isEmpty() ? null : byObject.get(delivery.object());
        if (earlier != null && earlier.isForgotten()) {
            byObject.remove(delivery.object());
            earlier = null;
        }
        Meter meter = Meter.current();
        meter.reset(delivery.isScout()
                || (earlier != null && !earlier.opening.equals(opening) && earlier.messageHash == hashOf(delivery)));
        try {
            return programs.run(delivery);
        } finally {
            if (meter.isAborted() && !meter.hasGivenWay() && !delivery.isScout()) {
                byObject.values().removeIf(known -> known.isForgotten() || byObject.size() >= MAX_REMEMBERED);
                byObject.put(delivery.object(), new Runaway(hashOf(delivery), opening, System.nanoTime()));
            }
            meter.reset(false);
        }
    }

    /** A new leader can give a message's references other names. */
    private static int hashOf(Delivery delivery) {
        return Arrays.hashCode(delivery.message().bytes());
    }
}
