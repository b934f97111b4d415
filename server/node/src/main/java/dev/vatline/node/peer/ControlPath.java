package dev.vatline.node.peer;

import dev.vatline.kernel.flow.PeerPolicy;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.runtime.fatal.Culprit;
import dev.vatline.runtime.fatal.Culprits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Keeps a replica from being taken for dead because it is busy. It has a loop and connections of its own, which carry no
 * data and run no turn. While a kernel's loop is late, or its heartbeats wait behind data, this sends excuses in their
 * place. It sends nothing while all is well, and a process that is paused or gone sends no excuse. It also
 * carries {@link LifeChecks}, and the accusations of turns that hold a loop for good.
 */
public final class ControlPath implements Channels.Events {
    /** One kernel's loop, and how many ticks ago it was given a task that it has not run yet. */
    private static final class Watched {
        final Channels channels;
        final IntPredicate hasGroup;
        int lateTicks;

        Watched(Channels channels, IntPredicate hasGroup) {
            this.channels = channels;
            this.hasGroup = hasGroup;
        }
    }

    private final Loop loop;
    private final Self self;
    private final Channels channels;
    private final LifeChecks checks;
    private final Culprits culprits;
    private final BiConsumer<Sender, PeerMessage.ForGroup> replicas;
    private final List<Watched> watched = new ArrayList<>();
    private List<ReplicaSet> seats = List.of();
    private long seatsVersion = -1;
    private boolean isStopped;

    /** @param replicas takes a message to the loop of its group's replica */
    public ControlPath(
            Loop loop,
            Self self,
            Incarnations incarnations,
            Dialer dialer,
            RandomGenerator random,
            Culprits culprits,
            BiConsumer<Sender, PeerMessage.ForGroup> replicas) {
        this.culprits = culprits;
        this.loop = loop;
        this.self = self;
        this.replicas = replicas;
        channels = new Channels(loop, 0, self, incarnations, dialer, random, this, false);
        checks = new LifeChecks(loop, self, channels, this::witnessesOf);
    }

    public Channels channels() {
        return channels;
    }

    public Incarnations incarnations() {
        return channels.incarnations;
    }

    /** Speaks for the groups of the loop that has these channels. Only before {@link #start}. */
    public void watch(Channels ofLoop, IntPredicate hasGroup) {
        watched.add(new Watched(ofLoop, hasGroup));
    }

    public void start() {
        loop.execute(this::tick);
    }

    public void stop() {
        loop.execute(() -> {
            isStopped = true;
            channels.stop();
        });
    }

    /** Sends a vote or a request for one past the data that waits on a log's own connection. Any loop may call it. */
    public void send(int node, PeerMessage.Replication message) {
        loop.execute(() -> channels.send(node, Lane.CONTROL, message, false));
    }

    /** Runs {@code ifSilent} on this path's loop, if a node of this region gives no sign of life in time. Any loop may call it. */
    void probe(int node, long lateMillis, Runnable ifSilent) {
        loop.execute(() -> checks.ask(node, lateMillis, ifSilent));
    }

    @Override
    public void received(Sender sender, PeerMessage message) {
        checks.heard(sender.node());
        if (message instanceof PeerMessage.Here) {
            checks.answered(sender.node());
        }
        if (message instanceof PeerMessage.Excuse excuse && excuse.isMutual()) {
            sender.reply(new PeerMessage.Excuse(excuse.group(), false));
        }
        if (message instanceof PeerMessage.Accusation(Culprit culprit) && !culprits.hear(culprit)) {
            sender.reply(new PeerMessage.Dismissal(culprit.id()));
        }
        if (message instanceof PeerMessage.Dismissal(long accusation)) {
            culprits.hearDismissal(accusation);
        }
        if (message instanceof PeerMessage.ForGroup forGroup) {
            replicas.accept(sender, forGroup);
        }
    }

    private void tick() {
        if (isStopped) {
            return;
        }
        long dueMillis = loop.steadyMillis() + PeerPolicy.TICK_NANOS / 1_000_000;
        loop.schedule(PeerPolicy.TICK_NANOS, () -> {
            checks.stalled(loop.steadyMillis() - dueMillis);
            tick();
        });
        followMetadata();
        seats.forEach(seat -> seat.holders().forEach(holder -> channels.warm(holder, Lane.CONTROL)));
        culprits.tick(PeerPolicy.TICK_NANOS / 1_000_000)
                .forEach(culprit -> announce(new PeerMessage.Accusation(culprit)));
        culprits.dismissals().forEach(id -> announce(new PeerMessage.Dismissal(id)));
        for (Watched each : watched) {
            if (each.lateTicks++ == 0) {
                each.channels.loop.execute(() -> report(each));
            } else {
                excuse(each, _ -> true, false);
            }
        }
    }

    /** Tells all who could lead one of this node's kernels next. */
    private void announce(PeerMessage message) {
        seats.stream()
                .flatMap(seat -> seat.holders().stream())
                .distinct()
                .filter(holder -> holder != self.id())
                .forEach(holder -> channels.send(holder, Lane.CONTROL, message, false));
    }

    /** The other holders of the groups that this node shares with one. */
    private List<Integer> witnessesOf(int node) {
        return seats.stream()
                .filter(seat -> seat.holders().contains(node))
                .flatMap(seat -> seat.holders().stream())
                .distinct()
                .filter(holder -> holder != self.id() && holder != node)
                .toList();
    }

    /** On the watched loop. */
    private void report(Watched each) {
        List<Integer> backedUp = each.channels.backedUp(Lane.REPLICATION);
        loop.execute(() -> {
            each.lateTicks = 0;
            excuse(each, backedUp::contains, true);
        });
    }

    private void excuse(Watched late, IntPredicate toWhom, boolean isMutual) {
        for (ReplicaSet seat : seats) {
            for (int holder : seat.holders()) {
                if (holder != self.id() && toWhom.test(holder) && late.hasGroup.test(seat.kernel())) {
                    channels.send(holder, Lane.CONTROL, new PeerMessage.Excuse(seat.kernel(), isMutual), false);
                }
            }
        }
    }

    private void followMetadata() {
        ClusterMetadata metadata = self.metadata();
        if (metadata.version() != seatsVersion) {
            seatsVersion = metadata.version();
            seats = metadata.seats().stream()
                    .filter(seat -> seat.holders().contains(self.id()))
                    .toList();
            channels.metadataChanged();
        }
    }
}
