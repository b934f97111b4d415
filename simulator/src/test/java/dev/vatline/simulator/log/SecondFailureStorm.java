package dev.vatline.simulator.log;

import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.simulator.consensus.CommitCheck;
import dev.vatline.simulator.machine.SimulatedDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Random faults aimed at the gate's shortcuts. Each round first demands that two intact replicas go on by themselves. Then one
 * member after another is away, for long enough that the rest go on or only until they change their members. Meanwhile processes
 * restart, replicas move, the keepers forget their permits, and one node gets an old disk or returns to a machine that it had left.
 */
final class SecondFailureStorm {
    private record Past(Machine machine, Runnable restore) {}

    private final SplittableRandom random;
    private final Group group;
    private final Keepers keepers;
    private final List<Past> pasts = new ArrayList<>();
    private int changes;

    SecondFailureStorm(long seed) {
        random = new SplittableRandom(seed);
        group = new Group(random.nextLong(), 3, seed % 4 == 0 ? 6 : 4, LogTuning.TINY);
        if (seed % 4 == 0) {
            group.regions = List.of("a", "b", "c", "a", "b", "c");
        }
        group.keepsReserve = true;
        group.ledger.valueBytes = 20;
        group.delayNanos = random.nextInt(3) == 0 ? 30_000_000 : 100_000;
        keepers = new Keepers(group, random.split());
        CommitCheck commits = new CommitCheck();
        group.tap = (_, packet) -> {
            Message message = Packets.decode(packet);
            commits.sent(message);
            if (message instanceof Message.Append append
                    && append.entries().stream().anyMatch(entry -> entry.kind() == LogEntry.Kind.MEMBERS)) {
                changes++;
            }
        };
    }

    void run() {
        heal();
        for (int round = 0; round < 2; round++) {
            failTwice();
            heal();
            takeTurnsAway();
            heal();
        }
    }

    /** A replica that restarts while it still has its vote must wait, so the outage is longer than that. */
    private void failTwice() {
        load(30_000, 1000);
        List<Machine> members = shuffledMembers();
        Machine first = members.get(0);
        stop(first, random.nextBoolean());
        load(random.nextInt(6000, 8000), 200);
        keepers.stop(members.get(1));
        load(random.nextInt(random.nextBoolean() ? 500 : 5000), 200);
        keepers.start(first);
        long millis = group.commit(group.machines.stream()
                        .mapToInt(machine -> machine.isUp() ? machine.waiting : 0)
                        .sum()
                + 2);
        if (millis > 10_000) {
            throw new AssertionError("two intact replicas took " + millis + " ms to serve");
        }
    }

    private void takeTurnsAway() {
        pasts.clear();
        int harmAt = random.nextInt(1, 5);
        for (int turn = 0; turn <= harmAt + 1; turn++) {
            List<Machine> members = shuffledMembers();
            members.stream().filter(_ -> random.nextBoolean()).forEach(this::remember);
            group.blocked.clear();
            group.isolate(members.getFirst().id);
            if (random.nextInt(4) == 0) {
                group.blocked.removeIf(link -> link.contains(members.getLast().id));
            }
            switch (random.nextInt(12)) {
                case 0 -> keepers.move();
                case 1, 2 -> stop(members.get(1), random.nextBoolean());
                case 3 -> members.forEach(keepers::kill);
                case 4, 5 -> group.blocked.clear();
                case 6 -> setKeepsReserve(!group.keepsReserve);
                default -> {}
            }
            if (random.nextInt(turn == harmAt ? 2 : 10) == 0) {
                group.permits.forget();
            }
            if (turn == harmAt && !pasts.isEmpty()) {
                Past past = pasts.get(random.nextInt(pasts.size()));
                stop(past.machine, random.nextBoolean());
                past.restore.run();
            }
            group.machines.forEach(keepers::start);
            awaitChanges(random.nextInt(3) == 0 ? random.nextInt(1, 4) : Integer.MAX_VALUE);
        }
    }

    /** Copies a node's disk, and perhaps goes on with that copy on another machine. */
    private void remember(Machine machine) {
        Keepers.Seat seat = machine.seat;
        SimulatedDisk first = machine.disk;
        boolean moves = random.nextInt(5) == 0;
        SimulatedDisk.Image image = first.copy();
        if (moves) {
            keepers.kill(machine);
            machine.disk = new SimulatedDisk(random.split());
            machine.disk.restore(image);
        }
        pasts.add(new Past(machine, () -> {
            machine.seat = seat;
            if (moves) {
                machine.disk = first;
            } else {
                machine.disk.restore(image);
            }
        }));
    }

    private void awaitChanges(int count) {
        changes = 0;
        for (int step = 0; step < 500 && changes < count; step++) {
            if (random.nextInt(15) == 0) {
                group.machines.forEach(Machine::write);
            }
            group.run(20);
        }
    }

    private void stop(Machine machine, boolean losesPower) {
        if (losesPower) {
            keepers.stop(machine);
        } else {
            keepers.kill(machine);
        }
    }

    private void load(int millis, int mostStepMillis) {
        for (int left = millis; left > 0; ) {
            group.machines.forEach(Machine::write);
            int step = 1 + random.nextInt(Math.min(left, mostStepMillis));
            group.run(step);
            left -= step;
        }
    }

    private List<Machine> shuffledMembers() {
        List<Machine> members =
                new ArrayList<>(group.wanted.stream().map(group::machine).toList());
        Collections.shuffle(members, random);
        return members;
    }

    private void setKeepsReserve(boolean keeps) {
        group.keepsReserve = keeps;
        group.machines.stream().filter(Machine::isUp).forEach(Machine::readMap);
    }

    private void heal() {
        setKeepsReserve(true);
        group.blocked.clear();
        group.machines.forEach(keepers::start);
        group.await("the end of all moves", () -> keepers.isSettled() && group.isHealthy());
        group.commit(2);
        group.awaitHealth();
    }
}
