package dev.vatline.node.replica;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.Output;
import dev.vatline.log.Leadership;
import dev.vatline.log.Replica;
import dev.vatline.log.store.View;
import dev.vatline.node.charter.Self;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerMessage.LinkPacket;
import dev.vatline.node.peer.PeerRouter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * AN EXPERIMENT, FOR TIMING ONLY. A leader sends packets within its region before they commit, and the receiver's batch is
 * final only once the sender's is. Needs are not stored and there are no voids, so a change of leader can give a wrong answer.
 */
final class RunAhead {
    static final boolean IS_ON = Boolean.getBoolean("vatline.unsafeRunAhead");

    private static final byte NOTICE = 0;
    private static final byte NEED = 1;

    /** No node has this number, so no packet that is to be released begins with it. */
    private static final int PLAN = 1 << 20;

    private record Need(int kernel, long batch) {}

    private record Step(List<Need> needs, Runnable then) {}

    private final int group;
    private final Self self;
    private final PeerRouter peers;
    private final Map<Integer, Long> finalBatches = new HashMap<>();
    private final Map<Integer, Long> needs = new HashMap<>();
    private final ArrayDeque<Step> steps = new ArrayDeque<>();
    private final Set<Integer> sentEarly = new TreeSet<>();
    private final List<Runnable> delegations = new ArrayList<>();
    private long batch = 1;
    private boolean isAdvancing;

    RunAhead(int group, Self self, PeerRouter peers) {
        this.group = group;
        this.self = self;
        this.peers = peers;
    }

    /** Returns false if the packet is for another region. */
    boolean sendEarly(long term, Output.ForKernel packet) {
        int leader = peers.routes().leaderOf(packet.peer());
        if (!isNeighbour(leader)) {
            return false;
        }
        if (sentEarly.add(packet.peer())) {
            signal(leader, packet.peer(), NEED, batch);
        }
        peers.send(group, term, 0, packet);
        return true;
    }

    /** Returns false if it is a kernel's packet. */
    boolean take(LinkPacket link) {
        if (link.packet().length != 1) {
            return false;
        }
        (link.packet()[0] == NEED ? needs : finalBatches).merge(link.from(), link.stamp(), Math::max);
        advance();
        return true;
    }

    /** On a follower, once a batch is stored. */
    void stored(int leader, byte[] packet) {
        Decoder in = new Decoder(packet);
        if (in.count() == PLAN) {
            long number = in.number();
            List<Need> needed = in.list(each -> new Need(each.count(), each.number()));
            List<Integer> receivers = in.list(Decoder::count);
            await(needed, () -> notify(receivers, number));
        } else {
            await(List.of(), () -> peers.releases().release(leader, packet));
        }
    }

    /** The same leadership, whose callbacks wait for finality. */
    Leadership over(Leadership log) {
        return new Final(log);
    }

    private void await(List<Need> needed, Runnable then) {
        steps.add(new Step(needed, then));
        advance();
    }

    private void advance() {
        if (isAdvancing) {
            return;
        }
        isAdvancing = true;
        while (!steps.isEmpty()
                && steps.element().needs.stream()
                        .allMatch(need -> finalBatches.getOrDefault(need.kernel, 0L) >= need.batch)) {
            steps.remove().then.run();
        }
        isAdvancing = false;
    }

    private void notify(List<Integer> receivers, long number) {
        for (int kernel : receivers) {
            self.map().kernel(kernel).replicas().stream()
                    .filter(this::isNeighbour)
                    .forEach(node -> signal(node, kernel, NOTICE, number));
        }
    }

    private void signal(int node, int kernel, byte kind, long number) {
        peers.channels().send(node, Lane.LINKS, new LinkPacket(kernel, group, 0, 0, false, number, new byte[] {kind}), false);
    }

    private boolean isNeighbour(int node) {
        return self.map().node(node).region().equals(self.map().node(self.id()).region());
    }

    private final class Final implements Leadership {
        private final Leadership log;

        Final(Leadership log) {
            this.log = log;
        }

        @Override
        public void commit(Runnable then) {
            long number = batch++;
            List<Need> needed = needs.entrySet().stream()
                    .map(need -> new Need(need.getKey(), need.getValue()))
                    .toList();
            List<Integer> receivers = List.copyOf(sentEarly);
            needs.clear();
            sentEarly.clear();
            if (!needed.isEmpty() || !receivers.isEmpty()) {
                byte[] plan = new Encoder()
                        .number(PLAN)
                        .number(number)
                        .list(needed, (need, out) -> out.number(need.kernel).number(need.batch))
                        .list(receivers, (kernel, out) -> out.number(kernel))
                        .finish();
                for (int member : self.map().kernel(group).replicas()) {
                    if (log.releaserFor(member) != Replica.NOBODY) {
                        log.delegate(member, plan, () -> tellInstead(member, receivers, number));
                    } else if (member != self.id()) {
                        lagging.add(() -> tellInstead(member, receivers, number));
                    }
                }
            }
            List<Runnable> late = List.copyOf(lagging);
            lagging.clear();
            delegations.forEach(Runnable::run);
            delegations.clear();
            log.commit(() -> await(needed, () -> {
                RunAhead.this.notify(receivers, number);
                late.forEach(Runnable::run);
                then.run();
            }));
        }

        private final List<Runnable> lagging = new ArrayList<>();

        /** The leader gives the notices that a lagging follower has not. */
        private void tellInstead(int follower, List<Integer> receivers, long number) {
            String region = self.map().node(follower).region();
            await(List.of(), () -> receivers.forEach(kernel -> self.map().kernel(kernel).replicas().stream()
                    .filter(node -> self.map().node(node).region().equals(region))
                    .forEach(node -> signal(node, kernel, NOTICE, number))));
        }

        @Override
        public void delegate(int releaser, byte[] packet, Runnable fallback) {
            delegations.add(() -> log.delegate(releaser, packet, () -> await(List.of(), fallback)));
        }

        @Override
        public void confirm(Runnable then) {
            commit(() -> {});
            log.confirm(then);
        }

        @Override
        public Rows rows() {
            return log.rows();
        }

        @Override
        public boolean isSpread() {
            return log.isSpread();
        }

        @Override
        public int releaserFor(int destination) {
            return log.releaserFor(destination);
        }

        @Override
        public boolean isBacklogged() {
            return log.isBacklogged();
        }

        @Override
        public boolean isStrained() {
            return log.isStrained();
        }

        @Override
        public View view() {
            return log.view();
        }
    }
}
