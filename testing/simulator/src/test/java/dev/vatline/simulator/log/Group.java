package dev.vatline.simulator.log;

import dev.vatline.log.LogTuning;
import dev.vatline.log.ReplicaStatus;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.simulator.machine.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One group's replicas on simulated machines, with a network that can lose, repeat and delay their packets. */
final class Group {
    final Timeline timeline = new Timeline();
    final SplittableRandom random;
    final List<Integer> founders;
    final LogTuning tuning;
    final List<Machine> machines = new ArrayList<>();
    final Ledger ledger;
    final Set<List<Integer>> blocked = new HashSet<>();

    /** Machines whose packets are now held up for as long as two seconds, and overtaken. */
    final Set<Integer> late = new HashSet<>();

    List<Integer> wanted;
    List<String> regions = List.of();
    List<String> zones = List.of();
    long mapVersion;
    long delayNanos = 100_000;
    long jitterNanos = 50_000;
    Predicate<List<Integer>> isLossy = _ -> true;
    double loss;
    double duplication;
    /** The chance that TCP loses a segment, and so holds up that link for 200 ms, then 400, and so on. */
    double segmentLoss;

    /** Sees each packet, with its sender and receiver, before it is known whether it gets through. */
    BiConsumer<List<Integer>, byte[]> tap = (_, _) -> {};

    long packets;
    long largestPacket;
    int leaderships;

    /** Whether its leaders write tentative batches. */
    boolean isTentative;

    private final Map<List<Integer>, Long> linkFreeNanos = new HashMap<>();

    Group(long seed, int founderCount, int machineCount, LogTuning tuning) {
        this.random = new SplittableRandom(seed);
        this.founders = IntStream.range(0, founderCount).boxed().toList();
        this.wanted = founders;
        this.tuning = tuning;
        this.ledger = new Ledger(random.split());
        IntStream.range(0, machineCount).forEach(id -> machines.add(new Machine(this, id)));
    }

    /** Three or so replicas that have a leader. */
    static Group started(long seed, int replicas, LogTuning tuning) {
        Group group = new Group(seed, replicas, replicas + 2, tuning);
        group.founders.forEach(id -> group.machine(id).start());
        group.awaitHealth();
        return group;
    }

    void dealToRegions(int count) {
        regions =
                machines.stream().map(machine -> "region " + machine.id % count).toList();
    }

    Machine machine(int id) {
        return machines.get(id);
    }

    /** The machine with the newest leadership, or null. */
    Machine leader() {
        return machines.stream()
                .filter(machine -> machine.isUp() && machine.leadership != null)
                .max(Comparator.comparingInt(machine -> machine.replica.term()))
                .orElse(null);
    }

    List<Machine> followers() {
        Machine leader = leader();
        return wanted.stream().filter(id -> id != leader.id).map(this::machine).toList();
    }

    void want(List<Integer> members) {
        wanted = members;
        mapVersion++;
        machines.stream().filter(Machine::isUp).forEach(Machine::readMap);
    }

    void isolate(int id) {
        machines.forEach(other -> blocked.addAll(List.of(List.of(id, other.id), List.of(other.id, id))));
    }

    /** Holds up what is sent on a link, in order, until some time from now. */
    void hold(List<Integer> link, long nanos) {
        linkFreeNanos.merge(link, timeline.nowNanos() + nanos, Math::max);
    }

    void send(int from, int to, byte[] packet) {
        packets++;
        largestPacket = Math.max(largestPacket, packet.length);
        List<Integer> link = List.of(from, to);
        tap.accept(link, packet);
        if (blocked.contains(link) || (isLossy.test(link) && random.nextDouble() < loss)) {
            return;
        }
        long dueNanos = timeline.nowNanos() + delayNanos + random.nextLong(jitterNanos + 1);
        for (long timeout = 200_000_000; random.nextDouble() < segmentLoss; timeout *= 2) {
            dueNanos += timeout;
        }
        if (late.contains(from)) {
            dueNanos += random.nextLong(2_000_000_000);
        } else if (loss == 0 || !isLossy.test(link)) {
            // Packets overtake each other only in weather that loses them too.
            dueNanos = linkFreeNanos.merge(link, dueNanos, Math::max);
        }
        deliverAt(dueNanos, from, to, packet);
        if (random.nextDouble() < duplication) {
            deliverAt(dueNanos + random.nextLong(2_000_000_000), from, to, packet);
        }
    }

    private void deliverAt(long dueNanos, int from, int to, byte[] packet) {
        machine(from).heardUntilNanos = Math.max(machine(from).heardUntilNanos, dueNanos);
        timeline.at(dueNanos, () -> machine(to).deliver(from, packet));
    }

    /** Runs until a machine that is down has been silent for some time. Repeats of its packets can outlive it by seconds. */
    void awaitSilence(Machine dead, long millis) {
        run(millis + Math.max(0, dead.heardUntilNanos - timeline.nowNanos()) / 1_000_000);
    }

    void run(long millis) {
        timeline.runUntil(timeline.nowNanos() + millis * 1_000_000);
    }

    /** Returns how many milliseconds it took. */
    long await(String what, BooleanSupplier condition) {
        for (long millis = 0; millis < 60_000; millis += 5) {
            if (condition.getAsBoolean()) {
                return millis;
            }
            run(5);
        }
        throw new AssertionError("never saw " + what + ":\n" + this);
    }

    /** Stops within 20 microseconds of the condition's coming true, which is before any packet can have arrived. */
    void stepUntil(String what, BooleanSupplier condition) {
        for (int steps = 0; !condition.getAsBoolean(); steps++) {
            if (steps > 1_000_000) {
                throw new AssertionError("never saw " + what + ":\n" + this);
            }
            timeline.runUntil(timeline.nowNanos() + 20_000);
        }
    }

    /** Waits until the wanted members are the voters, and all are whole. */
    void awaitHealth() {
        await("a healthy group", this::isHealthy);
    }

    boolean isHealthy() {
        Machine leader = leader();
        return leader != null
                && Set.copyOf(leader.status().voters()).equals(Set.copyOf(wanted))
                && leader.status().followers().size() == wanted.size() - 1
                && leader.status().followers().stream().allMatch(ReplicaStatus.Follower::isCaughtUp)
                && wanted.stream()
                        .map(this::machine)
                        .allMatch(machine -> machine.is(Role.LEADER) || machine.is(Role.FOLLOWER));
    }

    /** Commits that many more batches, and returns how many milliseconds it took. */
    long commit(int batches) {
        long goal = ledger.released() + batches;
        return await("more commits", () -> {
            Machine leader = leader();
            if (leader != null && ledger.released() + leader.waiting < goal) {
                leader.write();
            }
            return ledger.released() >= goal;
        });
    }

    /** Makes each voter lead in turn, which checks all of its rows against the ledger. */
    void checkEveryReplica() {
        for (int id : wanted) {
            machines.stream()
                    .filter(Machine::isUp)
                    .forEach(machine -> machine.replica.wishes().setPreferredLeader(id));
            await("member " + id + " leading", () -> leader() == machine(id));
            commit(2);
        }
    }

    @Override
    public String toString() {
        return machines.stream()
                .map(machine -> machine.id + ": " + (machine.isUp() ? machine.status() : "down"))
                .collect(Collectors.joining("\n", "wanted " + wanted + "\n", ""));
    }
}
