package dev.vatline.node.peer;

import dev.vatline.node.charter.Self;
import dev.vatline.platform.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a node of this region whether its process still runs. The {@link ControlPath} asks and answers, so neither busy loops nor
 * a packet lost on another connection look like silence.
 */
final class LifeChecks {
    private static final Logger LOG = LoggerFactory.getLogger(LifeChecks.class);
    /** The wait is counted in steps, so that a pause of this process is only one of them. */
    private static final long STEP_MILLIS = 25;
    /** A late packet may not have been due at all, so only this much of its lateness counts. */
    private static final long MOST_CREDIT_MILLIS = 50;

    private record Check(int node, long askedMillis, long creditMillis, List<Runnable> ifSilent) {}

    private final Loop loop;
    private final Self self;
    private final Channels channels;
    private final UsualStalls stalls = new UsualStalls();
    private final Map<Integer, Check> checks = new HashMap<>();

    LifeChecks(Loop loop, Self self, Channels channels) {
        this.loop = loop;
        this.self = self;
        this.channels = channels;
    }

    void ask(int node, long lateMillis, Runnable ifSilent) {
        if (!channels.warm(node, Lane.CONTROL) || self.map().areApart(self.id(), node)) {
            return;
        }
        Check check = checks.get(node);
        if (check == null) {
            check = new Check(node, loop.steadyMillis(), Math.min(lateMillis, MOST_CREDIT_MILLIS), new ArrayList<>());
            checks.put(node, check);
            channels.send(node, Lane.CONTROL, new PeerMessage.Ping(), false);
            await(check, check.creditMillis);
        }
        check.ifSilent.add(ifSilent);
    }

    void heard(int node) {
        Check check = checks.remove(node);
        if (check != null) {
            stalled(loop.steadyMillis() - check.askedMillis);
        }
    }

    /** This process or a peer was held up for so long. */
    void stalled(long millis) {
        stalls.add(millis, loop.steadyMillis());
    }

    /** It goes on after the verdict, since an answer that comes late shows how long to wait next time. */
    private void await(Check check, long silentMillis) {
        if (!check.equals(checks.get(check.node))) {
            return;
        }
        if (!check.ifSilent.isEmpty() && silentMillis >= stalls.patienceMillis(loop.steadyMillis())) {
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
}
