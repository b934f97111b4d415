package dev.vatline.node.clock;

import dev.vatline.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The requests of a node's kernels to have the time confirmed. Only a question that was asked after one can end it. That takes most
 * of the cluster, or else the node's whole region, as long as nobody is known to have a later time. After a sign of sleep, one of
 * them must be in another region.
 */
final class Confirmations {
    /** The connections to peers may have ended during a sleep, and a question with them. */
    static final long ASK_AGAIN_MILLIS = 200;

    /** How long the peers that last answered first have, before all witnesses are asked. */
    private static final long HEAD_START_MILLIS = 5;

    /** How long those have, before the jury is asked. */
    private static final long NEIGHBOURS_MILLIS = 50;

    /** In a large region they also have this many times as long as answers usually take, and all witnesses twice that. */
    private static final int HEAD_START_ANSWERS = 2;

    /** With this many unanswered, a sign of sleep is left to the next request that a kernel makes. */
    static final int MOST_EARLY_REQUESTS = 1_024;

    private record Request(long number, long sinceMillis, Runnable then) {}

    /** It is about all requests up to its number. */
    private record Question(long number, long askedMillis, long askedNanos) {}

    private final Loop loop;
    private final Supplier<ClockPeers> peers;
    private final IntPredicate isSilent;
    private final Consumer<Set<Integer>> ask;
    private final Queue<Request> waiting = new ArrayDeque<>();
    private final Deque<Question> open = new ArrayDeque<>();
    private final QuestionPace pace = new QuestionPace();
    private boolean isNextPlanned;

    /** The latest request that each peer's answer has followed. */
    private final Map<Integer, Long> answers = new TreeMap<>();

    private Set<Integer> nearest = Set.of();
    private long count;

    /** The first request after the latest sign of a later time, until most of the cluster has confirmed one. Otherwise zero. */
    private long contested;

    /** The first request after the latest sign of sleep, until another region has confirmed one. Otherwise zero. */
    private long suspected;

    private final boolean alwaysAsksAfar;
    private Loop.@Nullable Timer repeat;

    Confirmations(
            Loop loop,
            Supplier<ClockPeers> peers,
            IntPredicate isSilent,
            Consumer<Set<Integer>> ask,
            boolean alwaysAsksAfar) {
        this.alwaysAsksAfar = alwaysAsksAfar;
        this.isSilent = isSilent;
        this.loop = loop;
        this.peers = peers;
        this.ask = ask;
    }

    void request(Runnable then) {
        waiting.add(new Request(++count, loop.elapsedMillis(), then));
        long restNanos = isPaced() ? pace.restNanos(loop.steadyNanos()) : 0;
        if (restNanos <= 0) {
            askNearest();
        } else if (!isNextPlanned) {
            isNextPlanned = true;
            loop.schedule(restNanos, () -> {
                isNextPlanned = false;
                if (!waiting.isEmpty() && (open.isEmpty() || open.getLast().number < count)) {
                    askNearest();
                }
            });
        }
    }

    private void askNearest() {
        open.add(new Question(count, loop.elapsedMillis(), loop.steadyNanos()));
        pace.began(loop.steadyNanos());
        if (repeat == null) {
            repeatAfter(headStartMillis());
        }
        Set<Integer> asked = new TreeSet<>(nearest.isEmpty() ? peers.get().witnesses() : nearest);
        if (needsOutsider()) {
            asked.addAll(peers.get().outsiders());
        }
        send(asked);
    }

    private void send(Set<Integer> asked) {
        pace.asked(asked, count, loop.elapsedMillis());
        ask.accept(asked);
    }

    private boolean isPaced() {
        return peers.get().hasLargeRegion() && !needsOutsider();
    }

    private long headStartMillis() {
        return Math.max(HEAD_START_MILLIS, isPaced() ? HEAD_START_ANSWERS * pace.usualAnswerMillis() : 0);
    }

    private long openMillis() {
        return loop.elapsedMillis() - open.element().askedMillis;
    }

    /** Asks another region at once, so that its answer may come before a turn needs it. */
    void suspectSleep() {
        suspected = count + 1;
        if (waiting.size() < MOST_EARLY_REQUESTS) {
            request(() -> {});
        }
    }

    private boolean needsOutsider() {
        return (alwaysAsksAfar && peers.get().hasOtherRegions())
                || (suspected != 0 && !peers.get().farFellows().isEmpty());
    }

    /** How many there have been. */
    long count() {
        return count;
    }

    long longestWaitMillis() {
        return waiting.isEmpty() ? 0 : loop.elapsedMillis() - waiting.element().sinceMillis;
    }

    /** Some node has a later time, so this one's whole region may have slept. */
    void contest() {
        contested = count + 1;
    }

    /** Asks though no kernel does, since most of the cluster may be out of reach by the time that one needs it. */
    void settleContest() {
        if (contested != 0 && waiting.isEmpty()) {
            request(() -> {});
        }
    }

    /** Notes a peer's answer to all requests up to a number. Returns whether enough peers have now ended any. */
    boolean borneOut(int peer, long number) {
        answers.merge(peer, number, Math::max);
        if (waiting.isEmpty()) {
            return false;
        }
        ClockPeers all = peers.get();
        Set<Integer> agreeing = new TreeSet<>();
        for (Map.Entry<Integer, Long> answer : answers.entrySet().stream()
                .filter(each -> each.getValue() >= waiting.element().number)
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .toList()) {
            agreeing.add(answer.getKey());
            boolean areEnough =
                    all.speakForCluster(agreeing, isSilent) || (contested == 0 && all.speakUnopposed(agreeing));
            if (areEnough && !(needsOutsider() && all.areNear(agreeing))) {
                suspected = answer.getValue() >= suspected ? 0 : suspected;
                contested = answer.getValue() >= contested ? 0 : contested;
                if (!all.areNear(agreeing) && all.areNear(all.witnesses())) {
                    // The neighbour that was missing may be back by the next question.
                    agreeing.addAll(all.witnesses());
                }
                nearest = agreeing;
                return grantUpTo(answer.getValue());
            }
        }
        return false;
    }

    /** Returns whether that ended any request. */
    boolean grantUpTo(long number) {
        int before = waiting.size();
        while (!waiting.isEmpty() && waiting.element().number <= number) {
            waiting.remove().then.run();
        }
        if (waiting.size() == before) {
            return false;
        }
        while (!open.isEmpty() && open.element().number <= number) {
            pace.answered(loop.steadyNanos() - open.remove().askedNanos);
        }
        if (repeat != null) {
            repeat.cancel();
            repeat = null;
        }
        if (!open.isEmpty()) {
            repeatAfter(Math.max(0, headStartMillis() - openMillis()));
        }
        return true;
    }

    private void repeatAfter(long millis) {
        repeat = loop.schedule(millis * 1_000_000, () -> {
            long neighboursMillis = Math.max(NEIGHBOURS_MILLIS, 2 * headStartMillis());
            long leftMillis = (needsOutsider() ? ASK_AGAIN_MILLIS : neighboursMillis) - openMillis();
            repeatAfter(leftMillis > 0 ? leftMillis : ASK_AGAIN_MILLIS);
            Set<Integer> wider =
                    leftMillis > 0 ? peers.get().witnesses() : peers.get().all();
            send(isPaced() ? pace.yetToAsk(wider, open.element().number, loop.elapsedMillis()) : wider);
        });
    }
}
