package dev.vatline.node.access;

import dev.vatline.base.Names;
import dev.vatline.values.ValueException;
import dev.vatline.values.ValueReader;
import dev.vatline.values.Values;
import dev.vatline.values.service.LaneName;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.CallRate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Counts the calls of each holder that has a rate, for all threads of one node. Nothing is stored. See journal/design/rates.md. */
public final class Rates {
    public static final int MOST_CALLS_PER_SECOND = 1_000_000;

    private static final long SECOND_NANOS = 1_000_000_000;

    /** A holder that has been quiet may be this far ahead of its rate. */
    private static final long BURST_NANOS = SECOND_NANOS;

    /** A session that waits goes on in steps of this much, since its packet is decoded again for each. */
    private static final long STEP_NANOS = SECOND_NANOS / 10;

    /** For each call a second. */
    private static final long WINDOW_BYTES = 1 << 10;

    /** What a web port asks of a host on its own account, and a worker's second session. */
    private static final Set<String> UNCOUNTED = Set.of("newTickets", "useTickets", "joinService");

    /** What a client sends to a service on its own account. A worker whose exchanges waited would be taken for dead. */
    private static final Set<String> UPKEEP = Set.of(WorkerDesk.EXCHANGE, LaneName.FLUSH);

    /** One holder's count. */
    public final class Meter implements CallRate {
        private final int callsPerSecond;

        /** When the calls so far would have been made, at the rate. */
        private long paidNanos = steadyNanos.getAsLong();

        private Meter(int callsPerSecond) {
            this.callsPerSecond = callsPerSecond;
        }

        /** Counts calls and returns zero, or returns how many nanoseconds they must wait. Any number can go at once, and the next wait for them. */
        public synchronized long take(long calls) {
            long waitNanos = Math.max(0, aheadNanos() - BURST_NANOS + 1);
            if (waitNanos == 0) {
                charge(calls);
            }
            return waitNanos;
        }

        /** Counts calls that go whatever the count is. */
        public synchronized void charge(long calls) {
            paidNanos = Math.max(paidNanos, steadyNanos.getAsLong()) + calls * SECOND_NANOS / callsPerSecond;
        }

        /** A lookup and a call on its result count as one. */
        @Override
        public boolean admits(List<Act> acts) {
            long toHosts = 0;
            long toOthers = 0;
            for (Act act : acts) {
                if (act instanceof Act.Send send && !Names.isHost(send.target())) {
                    toOthers += UPKEEP.contains(Values.methodOf(send.message())) ? 0 : 1;
                } else if (act instanceof Act.Send send) {
                    toHosts += callsIn(send.message());
                }
            }
            return toHosts + toOthers == 0 || take(Math.max(toHosts, toOthers)) == 0;
        }

        @Override
        public boolean hasRecovered() {
            return aheadNanos() <= BURST_NANOS - STEP_NANOS;
        }

        @Override
        public long windowBytes() {
            return callsPerSecond * WINDOW_BYTES;
        }

        private synchronized long aheadNanos() {
            return paidNanos - steadyNanos.getAsLong();
        }
    }

    /** Of a message to a host. One that is malformed counts as one, and its host refuses it. */
    private static int callsIn(Value message) {
        String method = Values.methodOf(message);
        if (!method.equals("postOnce")) {
            return UNCOUNTED.contains(method) ? 0 : 1;
        }
        try {
            ValueReader in = ValueReader.open(message, null);
            in.startList();
            var _ = in.nextName();
            var _ = in.nextItem();
            int posts = 0;
            for (in.startList(); in.nextItem(); in.skip()) {
                posts++;
            }
            return Math.max(1, posts);
        } catch (ValueException _) {
            return 1;
        }
    }

    private final LongSupplier steadyNanos;
    private final Map<String, Meter> byHolder = new ConcurrentHashMap<>();

    public Rates(LongSupplier steadyNanos) {
        this.steadyNanos = steadyNanos;
    }

    /** The token must have a rate. */
    public Meter meterOf(Token token) {
        int rate = token.callsPerSecond().orElseThrow();
        return byHolder.compute(
                token.grant().holder(),
                (_, meter) -> meter == null || meter.callsPerSecond != rate ? new Meter(rate) : meter);
    }

    public CallRate of(Token token) {
        return token.callsPerSecond().isPresent() ? meterOf(token) : CallRate.UNLIMITED;
    }
}
