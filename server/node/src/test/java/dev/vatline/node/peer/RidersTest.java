package dev.vatline.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RidersTest {
    /** Has only timers, of which no two are due at once. */
    private static final class Clock implements Loop {
        private final TreeMap<Long, Runnable> timers = new TreeMap<>();
        private long nanos;

        void runUntil(long endNanos) {
            while (!timers.isEmpty() && timers.firstKey() <= endNanos) {
                nanos = timers.firstKey();
                timers.pollFirstEntry().getValue().run();
            }
            nanos = endNanos;
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            long dueNanos = nanos + delayNanos;
            timers.put(dueNanos, task);
            return () -> timers.remove(dueNanos);
        }

        @Override
        public long steadyNanos() {
            return nanos;
        }

        @Override
        public void execute(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void offload(Runnable work, Consumer<@Nullable RuntimeException> then) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long wallMillis() {
            throw new UnsupportedOperationException();
        }
    }

    private final Clock clock = new Clock();
    private final List<String> left = new ArrayList<>();
    private final Riders riders = new Riders(clock, packet -> left.add((char) packet[0] + " at " + clock.nanos));

    @Test
    void ridersLeaveInOrderWithTheNextPacketThatCannotWait() {
        send(0, 'a', 0);
        send(1, 'b', 10);
        send(2, 'c', 10);
        send(5, 'd', 0);
        clock.runUntil(100);

        assertThat(left).containsExactly("a at 0", "b at 5", "c at 5", "d at 5");
    }

    @Test
    void ridersWithNoCompanyLeaveWhenTheFirstPatienceEnds() {
        send(0, 'a', 0);
        send(1, 'b', 10);
        send(2, 'c', 4);
        send(3, 'd', 10);
        clock.runUntil(100);

        assertThat(left).containsExactly("a at 0", "b at 6", "c at 6", "d at 6");
    }

    @Test
    void nothingWaitsOnAQuietConnection() {
        send(0, 'a', 10);
        send(5, 'b', 0);
        send(50, 'c', 10);
        send(51, 'd', 10);

        assertThat(left).containsExactly("a at 0", "b at 5", "c at 50", "d at 51");
    }

    private void send(long nanos, char name, long patienceNanos) {
        clock.runUntil(nanos);
        riders.send(new byte[] {(byte) name}, patienceNanos);
    }
}
