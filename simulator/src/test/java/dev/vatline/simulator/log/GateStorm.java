package dev.vatline.simulator.log;

import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.simulator.consensus.CommitCheck;
import dev.vatline.simulator.machine.SimulatedDisk;
import dev.vatline.simulator.machine.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Random faults aimed at the gate: replicas move away, are deleted and move back, maps come late, disks hang, and single
 * links are cut as the members change and as votes are cast. In each round one disk may be old or empty. Then all is
 * healed, and the group must be whole again with no operator.
 */
final class GateStorm {
    private record Copy(SimulatedDisk.Image image, Keepers.Seat seat) {}

    private static final int ROUNDS = 6;

    private final SplittableRandom random;
    private final Group group;
    private final Keepers keepers;
    private final Map<Machine, List<Copy>> copies = new HashMap<>();

    /** The share of changes of members and of votes that meet a fault. It is zero while the group heals. */
    private double aim;

    private boolean mayHarm;
    private long newestChange;

    GateStorm(long seed) {
        random = new SplittableRandom(seed);
        int replicas = seed % 5 == 0 ? 1 : 3;
        boolean isSpread = seed % 5 == 1;
        group = new Group(random.nextLong(), replicas, isSpread ? 6 : 4 + random.nextInt(2), LogTuning.TINY);
        if (isSpread) {
            group.regions =
                    IntStream.range(0, 6).mapToObj(id -> "region " + id % 3).toList();
        }
        group.ledger.valueBytes = 20;
        keepers = new Keepers(group, random.split());
        CommitCheck commits = new CommitCheck();
        group.tap = (link, packet) -> {
            Message message = Packets.decode(packet);
            commits.sent(message);
            if (isTurningPoint(message) && random.nextDouble() < aim) {
                aimAt(link);
            }
        };
    }

    void run() {
        heal();
        for (int round = 0; round < ROUNDS; round++) {
            aim = List.of(0.0, 0.2, 0.5).get(random.nextInt(3));
            keepers.promptness = random.nextBoolean() ? 1 : 0.05;
            mayHarm = group.founders.size() > 1;
            group.machines.forEach(this::copyDisk);
            keepers.move();
            for (int step = random.nextInt(4, 30); step > 0; step--) {
                fault(anyMachine());
                load(random.nextInt(List.of(30, 1000, 5000).get(random.nextInt(3))));
            }
            heal();
        }
    }

    private boolean isTurningPoint(Message message) {
        if (message instanceof Message.Append append) {
            for (LogEntry entry : append.entries()) {
                long change = (long) entry.term() << 32 | entry.index();
                if (entry.kind() != LogEntry.Kind.BATCH
                        && entry.kind() != LogEntry.Kind.PART
                        && change > newestChange) {
                    newestChange = change;
                    return true;
                }
            }
        }
        return message instanceof Message.Ballot ballot && ballot.isGranted() && !ballot.isPoll();
    }

    /** Lets the sender reach one other machine at most, or cuts links at random. One of the two ends may then forget. */
    private void aimAt(List<Integer> link) {
        if (random.nextBoolean()) {
            Machine heard = anyMachine();
            group.machines.stream()
                    .filter(other -> other != heard)
                    .forEach(other -> group.blocked.add(List.of(link.getFirst(), other.id)));
        } else {
            cutAnew();
        }
        if (random.nextInt(3) == 0) {
            Machine victim = random.nextBoolean() ? group.machine(link.get(random.nextInt(2))) : anyMachine();
            group.timeline.after(random.nextLong(20_000_000), () -> harm(victim));
        }
    }

    private void fault(Machine machine) {
        switch (random.nextInt(16)) {
            case 0, 1, 2 -> keepers.move();
            case 3, 4 -> cutAnew();
            case 5 -> group.blocked.clear();
            case 6 -> {
                group.blocked.clear();
                group.isolate(machine.id);
            }
            case 7 -> keepers.stop(machine);
            case 8, 9 -> group.machines.forEach(keepers::start);
            case 10 -> {
                group.machines.forEach(keepers::stop);
                group.machines.forEach(keepers::start);
            }
            case 11 -> freeze(machine);
            case 12 -> hangDisk(machine);
            case 13 -> copyDisk(machine);
            default -> harm(machine);
        }
    }

    private void cutAnew() {
        group.blocked.clear();
        double share = random.nextDouble(0.6);
        for (int one = 0; one < group.machines.size(); one++) {
            for (int other = 0; other < one; other++) {
                if (random.nextDouble() < share) {
                    List<List<Integer>> ways = List.of(List.of(one, other), List.of(other, one));
                    group.blocked.addAll(random.nextInt(4) > 0 ? ways : List.of(ways.get(random.nextInt(2))));
                }
            }
        }
    }

    private void freeze(Machine machine) {
        if (machine.isUp()) {
            SimulatedProcess process = machine.process;
            process.pause();
            group.timeline.after(random.nextLong(15_000_000_000L), process::resume);
        }
    }

    private void hangDisk(Machine machine) {
        long nanos = random.nextLong(1, 15_000_000_000L);
        machine.disk.setSyncNanos(nanos, nanos);
        group.timeline.after(Math.min(nanos, 1_000_000_000), () -> machine.disk.setSyncNanos(200_000, 1_000_000));
    }

    private void copyDisk(Machine machine) {
        copies.computeIfAbsent(machine, _ -> new ArrayList<>()).add(new Copy(machine.disk.copy(), machine.seat));
    }

    /** The node's map goes back in time with its disk. It may then find other links cut, as it asks at the gate. */
    private void harm(Machine machine) {
        if (!mayHarm) {
            return;
        }
        mayHarm = false;
        keepers.stop(machine);
        if (random.nextInt(4) == 0) {
            machine.disk.erase();
            machine.seat = keepers.first();
        } else {
            List<Copy> older = copies.get(machine);
            Copy copy = random.nextBoolean() ? older.getLast() : older.get(random.nextInt(older.size()));
            machine.disk.restore(copy.image);
            machine.seat = copy.seat;
        }
        if (random.nextBoolean()) {
            group.blocked.clear();
            Machine unheard = random.nextBoolean() || group.leader() == null ? anyMachine() : group.leader();
            group.blocked.addAll(List.of(List.of(machine.id, unheard.id), List.of(unheard.id, machine.id)));
        }
        keepers.start(machine);
    }

    private void load(int millis) {
        for (int passed = 0; passed < millis; ) {
            group.machines.forEach(Machine::write);
            int step = 1 + random.nextInt(Math.min(millis, 300));
            group.run(step);
            passed += step;
        }
    }

    private void heal() {
        aim = 0;
        mayHarm = false;
        keepers.promptness = 1;
        group.blocked.clear();
        group.machines.forEach(keepers::start);
        group.await("the end of all moves", () -> keepers.isSettled() && group.isHealthy());
        group.commit(2);
    }

    private Machine anyMachine() {
        return group.machine(random.nextInt(group.machines.size()));
    }
}
