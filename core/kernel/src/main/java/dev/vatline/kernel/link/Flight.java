package dev.vatline.kernel.link;

import java.util.ArrayDeque;
import java.util.Deque;

/** The packets with chunks that one link has sent, and that its peer has not reported hearing. */
final class Flight {
    /** What all of a kernel's links have on their way to peers that answer. A slow socket keeps it in memory. */
    static final class Total {
        long cost;
    }

    static final long NONE = Long.MIN_VALUE;

    private record Sent(long number, long millis, long lowestSequence, long cost) {}

    private final Deque<Sent> packets = new ArrayDeque<>(2);
    private final Total total;
    private long cost;
    private long countedCost;

    Flight(Total total) {
        this.total = total;
    }

    long cost() {
        return cost;
    }

    long totalCost() {
        return total.cost;
    }

    /** Adds a chunk to a packet, which is the latest. */
    void add(long number, long nowMillis, Chunk chunk) {
        Sent before = !packets.isEmpty() && packets.getLast().number == number
                ? packets.removeLast()
                : new Sent(number, nowMillis, Long.MAX_VALUE, 0);
        packets.add(new Sent(
                number, nowMillis, Math.min(before.lowestSequence, chunk.firstSequence()), before.cost + chunk.cost()));
        cost += chunk.cost();
        count(cost);
    }

    /** Forgets the packets up to one, which have arrived or never will. Returns when the last was sent, or {@link #NONE}. */
    long land(long number) {
        long sentMillis = NONE;
        while (!packets.isEmpty() && packets.element().number <= number) {
            Sent sent = packets.remove();
            sentMillis = sent.millis;
            cost -= sent.cost;
        }
        count(cost);
        return sentMillis;
    }

    /** Whether part of the bundle that starts with a frame is on its way, given that no earlier one is needed. */
    boolean mayCarry(long sequence) {
        for (Sent sent : packets) {
            if (sent.lowestSequence <= sequence) {
                return true;
            }
        }
        return false;
    }

    /** A region that is cut off must not hold up the others. */
    void leaveTotal() {
        count(0);
    }

    private void count(long newCost) {
        total.cost += newCost - countedCost;
        countedCost = newCost;
    }
}
