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

    /** What a client or a web port asks of a host around a call. These run nothing, so they have a count of their own. */
    private static final Set<String> QUESTIONS = Set.of(
            "lookup",
            "lookupUnordered",
            "service",
            "shown",
            "keepShown",
            "resultsOfKey",
            "failureShown",
            "mayHaveUsed",
            "hasEndedUnknown",
            "claimSession");

    private static final int QUESTIONS_PER_CALL = 16;

    /** One holder's count. */
    public final class Meter implements CallRate {
        private final int callsPerSecond;

        /** When the calls so far would have been made, at the rate. */
        private long paidNanos = steadyNanos.getAsLong();

        /** The same for the questions. */
        private long askedNanos = paidNanos;

        private Meter(int callsPerSecond) {
            this.callsPerSecond = callsPerSecond;
        }

        /** Counts calls and returns zero, or returns how many nanoseconds they must wait. Any number can go at once, and the next wait for them. */
        public synchronized long take(long calls) {
            long waitNanos = waitFor(paidNanos);
            if (waitNanos == 0) {
                charge(calls);
            }
            return waitNanos;
        }

        /** Counts calls that go whatever the count is. */
        public synchronized void charge(long calls) {
            paidNanos = advance(paidNanos, calls, callsPerSecond);
        }

        @Override
        public boolean admits(List<Act> acts) {
            long calls = 0;
            long questions = 0;
            for (Act act : acts) {
                if (act instanceof Act.Send send) {
                    String method = Values.methodOf(send.message());
                    if (!Names.isHost(send.target())) {
                        calls += UPKEEP.contains(method) ? 0 : 1;
                    } else if (QUESTIONS.contains(method)) {
                        questions++;
                    } else {
                        calls += callsIn(method, send.message());
                    }
                }
            }
            return admits(calls, questions);
        }

        private synchronized boolean admits(long calls, long questions) {
            if ((questions > 0 && waitFor(askedNanos) > 0) || (calls > 0 && take(calls) > 0)) {
                return false;
            }
            askedNanos = advance(askedNanos, questions, (long) callsPerSecond * QUESTIONS_PER_CALL);
            return true;
        }

        @Override
        public synchronized boolean hasRecovered() {
            return waitFor(Math.max(paidNanos, askedNanos) + STEP_NANOS - 1) == 0;
        }

        @Override
        public long windowBytes() {
            return callsPerSecond * WINDOW_BYTES;
        }

        private long waitFor(long countNanos) {
            return Math.max(0, countNanos - steadyNanos.getAsLong() - BURST_NANOS + 1);
        }

        private long advance(long countNanos, long more, long perSecond) {
            return Math.max(countNanos, steadyNanos.getAsLong()) + more * SECOND_NANOS / perSecond;
        }
    }

    /** Of a message to a host. One that is malformed counts as one, and its host refuses it. */
    private static int callsIn(String method, Value message) {
        if (!method.equals("postOnce") && !method.equals("callOnce")) {
            return UNCOUNTED.contains(method) ? 0 : 1;
        }
        try {
            ValueReader in = ValueReader.open(message, null);
            in.startList();
            var _ = in.nextName();
            return Math.max(1, method.equals("postOnce") ? callsOfPosts(in) : callsOfOnePost(in));
        } catch (ValueException _) {
            return 1;
        }
    }

    /** Its messages follow its key, its fingerprint and its vat. */
    private static int callsOfOnePost(ValueReader in) {
        for (int argument = 0; argument < 3 && in.nextItem(); argument++) {
            in.skip();
        }
        return in.nextItem() ? lengthOfList(in) : 1;
    }

    private static int callsOfPosts(ValueReader in) {
        int calls = 0;
        var _ = in.nextItem();
        for (in.startList(); in.nextItem(); ) {
            in.startFields();
            for (String field = in.nextField(); field != null; field = in.nextField()) {
                if (field.equals("messages")) {
                    calls += lengthOfList(in);
                } else {
                    in.skip();
                }
            }
        }
        return calls;
    }

    private static int lengthOfList(ValueReader in) {
        int length = 0;
        for (in.startList(); in.nextItem(); in.skip()) {
            length++;
        }
        return length;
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
