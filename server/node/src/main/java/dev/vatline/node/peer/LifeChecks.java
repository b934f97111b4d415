package dev.vatline.node.peer;

import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a node of this region whether its process still runs. The {@link ControlPath} asks and answers, so neither busy loops nor
 * a packet lost on another connection look like silence.
 *
 * <p>A flood that fills this machine's own network queues does. So when an answer is slow, the other replicas of that node's
 * groups are asked as witnesses. There is no verdict until one has answered, and the time that it took counts as a stall.
 * That delays no election, which would need a witness's vote.
 */
final class LifeChecks {
    private static final Logger LOG = LoggerFactory.getLogger(LifeChecks.class);
    /** The wait is counted in steps, so that a pause of this process is only one of them. */
    private static final long STEP_MILLIS = 25;
    /** A late packet may not have been due at all, so only this much of its lateness counts. */
    private static final long MOST_CREDIT_MILLIS = 50;

    private static final class Check {
        final int node;
        final long askedMillis;
        final List<Runnable> ifSilent = new ArrayList<>();
        /** Those that have been asked, until one of them answers. */
        List<Integer> witnesses = List.of();

        long witnessesAskedMillis;

        Check(int node, long askedMillis) {
            this.node = node;
            this.askedMillis = askedMillis;
        }
    }

    private final Loop loop;
    private final Self self;
    private final Channels channels;
    private final IntFunction<List<Integer>> witnessesOf;
    private final UsualStalls stalls = new UsualStalls();
    private final Map<Integer, Check> checks = new HashMap<>();

    LifeChecks(Loop loop, Self self, Channels channels, IntFunction<List<Integer>> witnessesOf) {
        this.loop = loop;
        this.self = self;
        this.channels = channels;
        this.witnessesOf = witnessesOf;
    }

    void ask(int node, long lateMillis, Runnable ifSilent) {
        if (!channels.warm(node, Lane.CONTROL) || !isNear(node)) {
            return;
        }
        Check check = checks.get(node);
        if (check == null) {
            check = new Check(node, loop.steadyMillis());
            checks.put(node, check);
            begin(check, Math.min(lateMillis, MOST_CREDIT_MILLIS));
        }
        check.ifSilent.add(ifSilent);
    }

    void heard(int node) {
        Check check = checks.remove(node);
        if (check != null) {
            stalled(loop.steadyMillis() - check.askedMillis);
        }
    }

    /** A node has answered a ping, so packets get both out of this machine and into it. */
    void answered(int node) {
        for (Check check : checks.values()) {
            if (check.witnesses.contains(node)) {
                check.witnesses = List.of();
                if (isNear(node)) {
                    stalled(loop.steadyMillis() - check.witnessesAskedMillis);
                }
            }
        }
    }

    /** This process or a peer was held up for so long. */
    void stalled(long millis) {
        stalls.add(millis, loop.steadyMillis());
    }

    private void begin(Check check, long creditMillis) {
        ping(check.node);
        loop.schedule(STEP_MILLIS * 1_000_000, () -> {
            if (isOpen(check)) {
                askWitnesses(check);
                await(check, creditMillis + STEP_MILLIS);
            }
        });
    }

    /** Only a near one shows how long an answer should take. */
    private void askWitnesses(Check check) {
        List<Integer> witnesses = witnessesOf.apply(check.node).stream()
                .filter(witness -> channels.warm(witness, Lane.CONTROL))
                .toList();
        if (witnesses.stream().anyMatch(this::isNear)) {
            check.witnesses = witnesses;
            check.witnessesAskedMillis = loop.steadyMillis();
            witnesses.forEach(this::ping);
        }
    }

    /** It goes on after the verdict, since an answer that comes late shows how long to wait next time. */
    private void await(Check check, long silentMillis) {
        if (!isOpen(check)) {
            return;
        }
        if (!check.ifSilent.isEmpty()
                && check.witnesses.isEmpty()
                && silentMillis >= stalls.patienceMillis(loop.steadyMillis())) {
            LOG.info("{} has been silent for {} ms", self.nameOf(check.node), silentMillis);
            check.ifSilent.forEach(Runnable::run);
            check.ifSilent.clear();
        }
        if (silentMillis < UsualStalls.LONGEST_MILLIS) {
            loop.schedule(STEP_MILLIS * 1_000_000, () -> await(check, silentMillis + STEP_MILLIS));
        } else {
            checks.remove(check.node);
        }
    }

    private boolean isOpen(Check check) {
        return check.equals(checks.get(check.node));
    }

    private boolean isNear(int node) {
        return !self.map().areApart(self.id(), node);
    }

    private void ping(int node) {
        channels.send(node, Lane.CONTROL, new PeerMessage.Ping(), false);
    }
}
