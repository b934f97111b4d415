package dev.vatline.node.peer;

import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.Incarnation.Displaced;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one process that this node talks to under each name. Two that share a name would each have that node's vote.
 *
 * <p>The process that is connected keeps the name if it answers a challenge. Otherwise the newcomer gets it, once it has shown that it
 * still ran after this node had met the other, and so has to pass the gate. The loser is <em>displaced</em>: it is never heard again, and exits when it learns that. Nodes tell each other
 * whom they have displaced as they connect, so one that restarts knows again before it passes the gate. Any loop may use this.
 */
public final class Incarnations {
    private static final Logger LOG = LoggerFactory.getLogger(Incarnations.class);

    /** The objection to a process that may have died before the holder started. An answer to a fresh question ends it. */
    static final String UNPROVEN = "it has yet to show that it still runs";

    /** A process that takes longer to answer a challenge would have lost its leaderships anyway. */
    private static final long CHALLENGE_MILLIS = 900;

    /** A process's number has its wall clock at its start above these. The order is only a hint, since clocks can be wrong. */
    private static final int RANDOM_BITS = 20;

    /** Far below the size of a packet that a port reads from a connection that it has yet to admit. */
    private static final int MOST_TOLD = 1000;

    private static final class Name {
        final Set<PeerConnection> lines = new LinkedHashSet<>();
        final DisplacedProcesses displaced = new DisplacedProcesses();
        long holder = Incarnation.UNKNOWN;
        long challenger = Incarnation.UNKNOWN;
        long challengedMillis;

        /** Until then the holder, which has just been heard, counts as connected though it has no line. */
        long connectingMillis = Long.MIN_VALUE;
    }

    private final Self self;
    private final long own;
    private final RestoreMarks marks;
    private final Map<Integer, Name> names = new HashMap<>();
    private final CompletableFuture<String> ousting = new CompletableFuture<>();
    private volatile Optional<Testimony> testimony = Optional.empty();

    /** @param random must differ at each start */
    public Incarnations(Self self, long startedMillis, long random, RestoreMarks marks) {
        this.self = self;
        this.marks = marks;
        own = startedMillis << RANDOM_BITS | Math.floorMod(random, 1L << RANDOM_BITS) | 1;
    }

    /** Gives {@code stop} the reason, once this process is known to have been displaced. */
    public void whenDisplaced(Consumer<String> stop) {
        var _ = ousting.thenAccept(stop);
    }

    /** Has this process end as a displaced one does. */
    public void oust(String reason) {
        ousting.complete(reason);
    }

    /** Sets what this process's hellos say that it has witnessed. */
    void testify(Optional<Testimony> latest) {
        testimony = latest;
    }

    Optional<Testimony> testimony() {
        return testimony;
    }

    public long own() {
        return own;
    }

    /** Whether what was sent to this process, or to whichever has the name, is for this one. */
    boolean isOwn(long meant) {
        return meant == own || meant == Incarnation.UNKNOWN;
    }

    /** The process that has a node's name, if one has been met. */
    synchronized long of(int node) {
        return name(node).holder;
    }

    /** A node is told of its own displaced processes, and of those that it shares a group with. */
    public synchronized Incarnation introductionTo(int node) {
        Set<Integer> fellows = new TreeSet<>();
        for (ReplicaSet seat : self.metadata().seats()) {
            if (seat.replicas().contains(node) || seat.leaving().contains(node)) {
                fellows.addAll(seat.holders());
            }
        }
        fellows.remove(node);
        List<Displaced> displaced = new ArrayList<>();
        addDisplaced(node, displaced);
        fellows.forEach(fellow -> addDisplaced(fellow, displaced));
        return new Incarnation(own, marks.own(), displaced);
    }

    /**
     * Returns why nothing may pass between this node and that process, or null if it has its node's name now.
     *
     * @param outlived the process that had the name when this node asked something that the other has answered
     */
    synchronized @Nullable String meet(int node, Incarnation other, long outlived, long nowMillis) {
        String objection = marks.objectionTo(node, other.restoreMark());
        if (objection != null) {
            return self.nameOf(node) + objection;
        }
        // A process that has been displaced, or will be, may think the same of its rival.
        objection = meet(node, other.number(), outlived, nowMillis);
        if (objection == null) {
            other.displaced().forEach(each -> learn(node, each));
        }
        return objection;
    }

    /** The same for a process that is known only by its number. */
    synchronized @Nullable String meet(int node, long number, long outlived, long nowMillis) {
        Name name = name(node);
        if (name.displaced.contains(number)) {
            name.displaced.recall(number);
            return "another process has run under the name " + self.nameOf(node) + " since this one started";
        }
        // One that seems older may be dead, and its packets late. If it is not, it will try again.
        // So may one that seems newer, if its clock was ahead.
        boolean isConnected = !name.lines.isEmpty() || nowMillis < name.connectingMillis;
        if (name.holder != number && (isConnected || number < name.holder)) {
            if (name.challenger == Incarnation.UNKNOWN) {
                name.challenger = number;
                name.challengedMillis = nowMillis;
                name.lines.forEach(line -> line.challenge(number));
            }
            if (nowMillis - name.challengedMillis < CHALLENGE_MILLIS) {
                return "another process may still be running under the name " + self.nameOf(node);
            }
        }
        if (name.holder != number) {
            if (name.holder != Incarnation.UNKNOWN && name.holder != outlived) {
                return UNPROVEN;
            }
            displace(name, name.holder);
            name.holder = number;
        }
        if (name.lines.isEmpty()) {
            name.connectingMillis = nowMillis + CHALLENGE_MILLIS;
        }
        return null;
    }

    /** Takes note of what a node has said that concerns this process alone. It may be refusing it for that reason. */
    void heardFrom(int node, Incarnation other) {
        if (other.displaced().contains(new Displaced(self.id(), own))) {
            ousting.complete(("%s has met another process under the name %s, so this one stops. Make sure that only one"
                            + " machine runs this node")
                    .formatted(self.nameOf(node), self.name()));
        }
    }

    /** The process that has a name was running after {@code challenger} had started. */
    synchronized void answered(int node, long challenger) {
        Name name = name(node);
        if (name.challenger == challenger && challenger != Incarnation.UNKNOWN) {
            LOG.error(
                    "Two processes are running under the name {}. The one that came later is refused",
                    self.nameOf(node));
            name.challenger = Incarnation.UNKNOWN;
            displace(name, challenger);
        }
    }

    /** Returns false if that process has lost its name meanwhile. Otherwise the line is shut when it does. */
    synchronized boolean opened(PeerConnection line, long number) {
        Name name = name(line.node());
        if (name.holder == number) {
            name.lines.add(line);
            name.connectingMillis = Long.MIN_VALUE;
            if (name.challenger != Incarnation.UNKNOWN) {
                line.challenge(name.challenger);
            }
        }
        return name.holder == number;
    }

    synchronized void closed(PeerConnection line) {
        name(line.node()).lines.remove(line);
    }

    private void learn(int teller, Displaced displaced) {
        if (displaced.node() != teller
                && displaced.node() != self.id()
                && displaced.node() < self.map().nodes().size()) {
            displace(name(displaced.node()), displaced.number());
        }
    }

    private static void displace(Name name, long number) {
        if (number != Incarnation.UNKNOWN) {
            name.displaced.add(number);
        }
        if (name.holder == number) {
            name.holder = Incarnation.UNKNOWN;
            name.challenger = Incarnation.UNKNOWN;
            name.lines.forEach(PeerConnection::shut);
            name.lines.clear();
            name.connectingMillis = Long.MIN_VALUE;
        }
    }

    private void addDisplaced(int node, List<Displaced> list) {
        name(node).displaced.latest().stream()
                .limit(MOST_TOLD - list.size())
                .forEach(number -> list.add(new Displaced(node, number)));
    }

    private Name name(int node) {
        return names.computeIfAbsent(node, _ -> new Name());
    }
}
