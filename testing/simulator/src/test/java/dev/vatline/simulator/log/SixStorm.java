package dev.vatline.simulator.log;

import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.simulator.consensus.CommitCheck;
import dev.vatline.simulator.machine.SimulatedDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Random faults aimed at what six replicas promise, on nine machines in three regions or in one. In each round one node may forget,
 * or run twice. No operator ever steps in.
 */
final class SixStorm {
    private record Copy(SimulatedDisk.Image image, Keepers.Seat seat) {}

    private static final int ROUNDS = 5;

    private final SplittableRandom random;
    private final Group group;
    private final Keepers keepers;
    private final Set<LogPosition> changesOfMembers = new HashSet<>();

    SixStorm(long seed) {
        random = new SplittableRandom(seed);
        group = new Group(random.nextLong(), random.nextInt(4) == 0 ? 3 : 6, 9, LogTuning.TINY);
        if (random.nextInt(4) > 0) {
            group.dealToRegions(3);
        }
        group.delayNanos = random.nextInt(4) == 0 ? 40_000_000 : 100_000;
        group.ledger.valueBytes = 20;
        keepers = new Keepers(group, random.split());
        CommitCheck commits = new CommitCheck();
        group.tap = (_, packet) -> {
            Message message = Packets.decode(packet);
            commits.sent(message);
            if (message instanceof Message.Append append) {
                append.entries().stream()
                        .filter(entry -> entry.kind() == LogEntry.Kind.MEMBERS)
                        .forEach(entry -> changesOfMembers.add(entry.position()));
            }
        };
    }

    void run() {
        heal();
        for (int round = 0; round < ROUNDS; round++) {
            group.machines.forEach(
                    machine -> machine.disk.setSyncNanos(200_000, random.nextInt(4) == 0 ? 30_000_000 : 1_000_000));
            switch (group.wanted.size() == 3 ? -1 : random.nextInt(9)) {
                case -1 -> changeSidesDuring(() -> keepers.growTo(6), 7);
                case 0 -> changeSidesDuring(() -> keepers.shrinkTo(3), 4);
                case 1, 2 -> changeSidesDuring(this::moveSome, 3);
                case 3 -> changeSidesDuring(() -> {}, 0);
                case 4 -> changeSidesDuring(this::silenceOne, 0);
                case 5 -> electTwins();
                case 6 -> partNeighbours();
                default -> loseTwo();
            }
            heal();
        }
    }

    /**
     * The leader is cut off with a few others, and commits what it can. One of those then forgets, and joins the rest.
     *
     * @param mostChanges the cut comes just after one of so many changes of members
     */
    private void changeSidesDuring(Runnable event, int mostChanges) {
        List<Copy> earlier = group.machines.stream().map(SixStorm::copy).toList();
        event.run();
        awaitChanges(mostChanges == 0 ? 0 : 1 + random.nextInt(mostChanges));
        List<Machine> side = shuffled(group.machines.stream()
                .filter(Machine::isUp)
                .filter(machine -> machine != group.leader())
                .toList());
        side = new ArrayList<>(side.subList(0, Math.min(side.size(), random.nextInt(2, 4))));
        if (group.leader() != null) {
            side.add(group.leader());
        }
        Machine turncoat = side.get(random.nextInt(side.size()));
        Copy old = random.nextInt(4) == 0 ? earlier.get(turncoat.id) : copy(turncoat);
        divide(side);
        load(1 + random.nextInt(random.nextBoolean() ? 300 : 1500));
        goBack(turncoat, old);
        side.remove(turncoat);
        if (random.nextInt(4) == 0) {
            side.removeFirst();
        }
        divide(side);
        load(random.nextInt(2000, 5000));
    }

    private void awaitChanges(int count) {
        int goal = changesOfMembers.size() + count;
        for (int millis = 0; millis < 3000 && changesOfMembers.size() < goal; millis++) {
            group.run(1);
        }
        group.run(random.nextInt(3));
    }

    private void moveSome() {
        for (int moves = random.nextInt(1, 3); moves > 0; moves--) {
            keepers.move();
        }
    }

    /** For longer than a group of three would let it keep its vote. */
    private void silenceOne() {
        keepers.stop(shuffled(group.followers()).getFirst());
        load(4000);
    }

    /** Two processes of one node are both asked to take over. */
    private void electTwins() {
        Machine original = shuffled(group.followers()).getFirst();
        Machine twin = original.startTwin();
        load(1500);
        group.leader().replica.wishes().setPreferredLeader(original.id);
        for (int step = 0; step < 80; step++) {
            twin.write();
            load(50);
        }
        original.endTwin();
        keepers.stop(original);
    }

    /** Two followers lose each other, as one of a region may lose the one that passes it entries. Neither may lag for long. */
    private void partNeighbours() {
        List<Machine> followers = shuffled(group.followers());
        for (Machine one : followers) {
            followers.stream()
                    .filter(other -> other.id % 3 == one.id % 3)
                    .forEach(other -> group.blocked.add(List.of(one.id, other.id)));
        }
        int leaderships = group.leaderships;
        for (int tenth = 0, lagging = 0; tenth < 40; tenth++) {
            load(100);
            lagging = group.isHealthy() ? 0 : lagging + 1;
            if (lagging > 10 || group.leaderships != leaderships) {
                throw new AssertionError("a cut between followers cost a replica or an election:\n" + group);
            }
        }
    }

    /** Any two machines stay off, among restarts, power cuts, a move and an old disk. The other four must serve. */
    private void loseTwo() {
        List<Machine> members =
                shuffled(group.wanted.stream().map(group::machine).toList());
        Copy old = copy(members.get(2));
        load(1 + random.nextInt(500));
        if (random.nextInt(3) == 0) {
            keepers.moveFrom(members.get(random.nextInt(2)).id);
            awaitChanges(random.nextInt(4));
        }
        keepers.stop(members.get(0));
        load(1 + random.nextInt(random.nextBoolean() ? 10 : 5000));
        keepers.stop(members.get(1));
        if (random.nextBoolean()) {
            goBack(members.get(2), old);
        }
        for (int cuts = random.nextInt(3); cuts > 0; cuts--) {
            load(1 + random.nextInt(1500));
            List<Machine> struck = members.subList(random.nextInt(2, 6), 6);
            struck.forEach(keepers::stop);
            struck.forEach(keepers::start);
        }
        group.commit(2);
    }

    private static Copy copy(Machine machine) {
        return new Copy(machine.disk.copy(), machine.seat);
    }

    private void goBack(Machine machine, Copy copy) {
        keepers.stop(machine);
        machine.disk.restore(copy.image);
        machine.seat = copy.seat;
        keepers.start(machine);
    }

    private void divide(List<Machine> side) {
        group.blocked.clear();
        for (Machine one : side) {
            group.machines.stream()
                    .filter(other -> !side.contains(other))
                    .forEach(other ->
                            group.blocked.addAll(List.of(List.of(one.id, other.id), List.of(other.id, one.id))));
        }
    }

    private List<Machine> shuffled(List<Machine> machines) {
        List<Machine> copy = new ArrayList<>(machines);
        Collections.shuffle(copy, random);
        return copy;
    }

    private void load(int millis) {
        for (int passed = 0; passed < millis; ) {
            group.machines.forEach(Machine::write);
            int step = 1 + random.nextInt(Math.min(millis, 200));
            group.run(step);
            passed += step;
        }
    }

    private void heal() {
        group.blocked.clear();
        group.machines.forEach(keepers::start);
        group.machines.stream()
                .filter(Machine::isUp)
                .forEach(machine -> machine.replica.wishes().setPreferredLeader(-1));
        group.await("the end of all moves", () -> keepers.isSettled() && group.isHealthy());
        group.commit(2);
        group.awaitHealth();
    }
}
