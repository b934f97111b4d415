package dev.vatline.simulator.log;

import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.simulator.consensus.CommitCheck;
import dev.vatline.simulator.machine.SimulatedDisk;
import dev.vatline.simulator.machine.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * Random faults aimed at the gate: replicas move away, are deleted and move back, maps come late, disks hang, and single
 * links are cut as the members change and as votes are cast. In each round one disk may be old or empty. Then all is
 * healed, and the group must be whole again. An operator steps in only for a node that stays off.
 */
final class GateStorm {
    private record Copy(SimulatedDisk.Image image, Keepers.Seat seat) {}

    private static final int ROUNDS = 6;

    private final SplittableRandom random;
    private final Group group;
    private final Keepers keepers;
    private final Set<LogPosition> turningPoints = new HashSet<>();
    private final Map<Machine, List<Copy>> copies = new HashMap<>();

    /** The share of changes of members and of votes that meet a fault. It is zero while the group heals. */
    private double aim;

    private boolean mayHarm;
    private long mendingNanos;
    private boolean hasBegunJointStep;
    private boolean isHealing;

    GateStorm(long seed) {
        this(seed, seed % 5 == 0 ? 1 : 3, seed % 5 == 1);
    }

    private GateStorm(long seed, int replicas, boolean isSpread) {
        this(seed, replicas, Math.max(replicas, 3), isSpread);
    }

    private GateStorm(long seed, int replicas, int most, boolean isSpread) {
        random = new SplittableRandom(seed);
        group = new Group(random.nextLong(), replicas, most + (isSpread ? 3 : 1 + random.nextInt(2)), LogTuning.TINY);
        if (isSpread) {
            group.dealToRegions(3);
        }
        group.ledger.valueBytes = 20;
        keepers = new Keepers(group, random.split());
        CommitCheck commits = new CommitCheck();
        group.tap = (link, packet) -> {
            Message message = Packets.decode(packet);
            commits.sent(message);
            Members members = changedMembers(message);
            if (members != null && members.isGrowing() && !hasBegunJointStep && !isHealing) {
                hasBegunJointStep = true;
                aim = 0.7;
            }
            if (isTurningPoint(message) && random.nextDouble() < aim) {
                if (random.nextBoolean() && members != null) {
                    tellOnlyTheNewest(link.getFirst(), members);
                } else {
                    aimAt(link.getFirst());
                }
            }
        };
    }

    static GateStorm ofSix(long seed) {
        return new GateStorm(seed, 6, seed % 2 == 1);
    }

    static GateStorm ofThreeThatGrow(long seed) {
        return new GateStorm(seed, 3, 6, seed % 2 == 1);
    }

    /** Faults begin as three votes become five. Then either one disk may forget, or operators override on both sides of a cut. */
    void runJointStep() {
        heal();
        group.machines.forEach(this::copyDisk);
        boolean hasOperators = random.nextBoolean();
        mayHarm = !hasOperators;
        keepers.growTo(6);
        for (int millis = 0; !hasBegunJointStep; millis++) {
            if (millis == 30_000) {
                throw new AssertionError("the joint step never began:\n" + group);
            }
            load(1);
        }
        if (random.nextBoolean()) {
            group.machines.forEach(this::copyDisk);
        }
        load(1 + random.nextInt(random.nextBoolean() ? 20 : 3000));
        if (hasOperators) {
            overrideAcrossACut();
        } else {
            anyFaults();
        }
        heal();
    }

    void run() {
        heal();
        for (int round = 0; round < ROUNDS; round++) {
            keepers.promptness = random.nextBoolean() ? 1 : 0.05;
            mayHarm = group.founders.size() > 1;
            for (Machine machine : group.machines) {
                machine.disk.setSyncNanos(200_000, random.nextInt(4) == 0 ? 30_000_000 : 1_000_000);
                copyDisk(machine);
            }
            switch (random.nextInt(6)) {
                case 0 -> anyFaults();
                case 2 -> overrideWithoutOne();
                case 1 -> leaveBehindAndReturn();
                default -> ambushes();
            }
            heal();
        }
        if (!group.regions.isEmpty()) {
            releaseWhileLeaving();
            heal();
        }
    }

    /** Another run, in which a lone replica becomes three, and operators override whenever that is allowed with no loss. */
    void runWithOperators() {
        heal();
        for (int round = 0; round < ROUNDS; round++) {
            keepers.promptness = random.nextBoolean() ? 1 : 0.05;
            group.machines.forEach(this::copyDisk);
            if (group.wanted.size() == 1 && random.nextBoolean()) {
                growUnderFaults();
            } else {
                anyFaults();
                overrideAcrossACut();
            }
            heal();
        }
    }

    /** Afterwards one disk may go back, even to when it was the only one. Its node has the newer map by the time that it leads. */
    private void growUnderFaults() {
        if (random.nextBoolean()) {
            anyFaults();
        }
        keepers.growTo(3);
        anyFaults();
        heal();
        Machine victim = anyMember();
        keepers.stop(victim);
        victim.disk.restore(copies.get(victim).getLast().image);
        keepers.start(victim);
        anyFaults();
    }

    /** A disk may be destroyed, and the nodes are cut in two. The ledger allows no loss and no second history. */
    private void overrideAcrossACut() {
        aim = 0;
        List<Integer> destroyed = new ArrayList<>();
        if (group.wanted.size() > 1 && random.nextBoolean()) {
            Machine victim = anyMember();
            keepers.stop(victim);
            victim.disk.erase();
            destroyed.add(victim.id);
        }
        Map<Boolean, List<Machine>> sides =
                group.machines.stream().collect(Collectors.partitioningBy(_ -> random.nextBoolean()));
        group.blocked.clear();
        for (Machine one : sides.get(true)) {
            sides.get(false)
                    .forEach(other ->
                            group.blocked.addAll(List.of(List.of(one.id, other.id), List.of(other.id, one.id))));
        }
        group.machines.stream().filter(_ -> random.nextInt(3) == 0).forEach(keepers::stop);
        group.machines.forEach(keepers::start);
        for (int attempt = 0; attempt < 2; attempt++) {
            load(1 + random.nextInt(8000));
            sides.values().stream().filter(side -> !side.isEmpty()).forEach(side -> keepers.override(side, destroyed));
        }
        load(6000);
    }

    /**
     * A follower that is not heard still releases batches, as its replica is moved away and the other follower is cut off. Then
     * the leader forgets, and each link may be cut before or after its gate has opened.
     */
    private void releaseWhileLeaving() {
        group.run(3000);
        Machine leader = group.leader();
        List<Machine> followers = group.followers();
        Machine unheard = followers.get(random.nextInt(2));
        Machine other = followers.get(1 - followers.indexOf(unheard));
        mayHarm = true;
        copyDisk(leader);
        group.blocked.add(List.of(unheard.id, leader.id));
        group.run(random.nextInt(1000));
        keepers.moveFrom(unheard.id);
        for (int millis = 0; millis < 2000 && leader.status().learners().isEmpty(); millis++) {
            group.run(1);
        }
        group.isolate(other.id);
        for (int batch = random.nextInt(20); batch > 0; batch--) {
            leader.write();
        }
        group.run(random.nextInt(400));
        forget(leader);
        group.blocked.clear();
        for (int cut = 0; cut < 2; cut++) {
            int peer = (random.nextBoolean() ? leader : other).id;
            group.blocked.addAll(List.of(List.of(unheard.id, peer), List.of(peer, unheard.id)));
            group.run(random.nextInt(200));
        }
        load(3000);
    }

    private void anyFaults() {
        aim = List.of(0.0, 0.2, 0.5).get(random.nextInt(3));
        keepers.move();
        for (int step = random.nextInt(4, 30); step > 0; step--) {
            fault(anyMachine());
            load(random.nextInt(List.of(30, 1000, 5000).get(random.nextInt(3))));
        }
    }

    /** One node stays off after any faults, and no disk is harmed. An override must then resume service, and lose nothing. */
    private void overrideWithoutOne() {
        mayHarm = false;
        anyFaults();
        if (group.founders.size() == 1) {
            return;
        }
        aim = 0;
        group.run(300);
        keepers.promptness = 1;
        group.machines.forEach(keepers::start);
        keepers.stop(anyMachine());
        group.blocked.clear();
        if (group.founders.size() == 6) {
            // Six need no operator, even if a second stays off and the rest lose power.
            keepers.stop(anyMachine());
            List<Machine> running =
                    group.machines.stream().filter(Machine::isUp).toList();
            running.forEach(keepers::stop);
            running.forEach(keepers::start);
            group.commit(2);
            return;
        }
        group.run(30_000);
        group.machines.stream().filter(Machine::isUp).forEach(machine -> machine.replica.overrideGate());
        group.commit(2);
    }

    /** With no other faults, so that each aimed one has time to tell. A member may first have lost its vote. */
    private void ambushes() {
        if (random.nextInt(3) == 0) {
            group.isolate(anyMember().id);
            load(random.nextInt(2000, 5000));
            group.blocked.clear();
        }
        Machine leaver = anyMember();
        if (random.nextInt(3) == 0) {
            group.machines.forEach(other -> group.blocked.add(List.of(leaver.id, other.id)));
            load(random.nextInt(1000));
        }
        aim = 0.6;
        keepers.moveFrom(leaver.id);
        for (int step = 0; step < 20; step++) {
            load(random.nextInt(1000));
            if (group.timeline.nowNanos() > mendingNanos) {
                Machine one = anyMachine();
                Machine other = anyMachine();
                group.blocked.removeAll(List.of(List.of(one.id, other.id), List.of(other.id, one.id)));
                group.blocked.removeIf(link -> link.contains(one.id) && random.nextBoolean());
            }
        }
    }

    /** The group moves on without one member, and then back to where that one last saw it. Its new holders are cut off. */
    private void leaveBehindAndReturn() {
        List<Integer> before = group.wanted;
        Machine behind = random.nextBoolean() ? group.leader() : anyMember();
        SimulatedProcess process = behind.process;
        process.pause();
        group.isolate(behind.id);
        keepers.moveFrom(behind.id);
        for (int moves = random.nextInt(1, 3); moves > 0; moves--) {
            keepers.move();
            load(random.nextInt(6000));
        }
        group.blocked.clear();
        group.wanted.stream().filter(id -> !before.contains(id)).forEach(group::isolate);
        keepers.moveTo(before);
        load(random.nextInt(300));
        forget(group.machine(before.get(random.nextInt(before.size()))));
        process.resume();
        load(5000);
    }

    /** The first packet of a new term's election, of its leadership, or of a change of members. */
    private boolean isTurningPoint(Message message) {
        return switch (message) {
            case Message.Append append ->
                append.entries().stream()
                        .filter(entry -> entry.kind() == LogEntry.Kind.TERM || entry.kind() == LogEntry.Kind.MEMBERS)
                        .anyMatch(entry -> turningPoints.add(entry.position()));
            case Message.VoteRequest voteRequest ->
                voteRequest.round() != Message.Round.POLL && turningPoints.add(new LogPosition(0, voteRequest.term()));
            default -> false;
        };
    }

    private static Members changedMembers(Message message) {
        List<LogEntry> entries = message instanceof Message.Append append ? append.entries() : List.of();
        return entries.stream()
                .filter(entry -> entry.kind() == LogEntry.Kind.MEMBERS)
                .map(LogEntry::members)
                .findFirst()
                .orElse(null);
    }

    /** A change reaches only the newest member. All others are cut off until their leader is gone. */
    private void tellOnlyTheNewest(int leader, Members members) {
        int newest = members.all().getLast();
        group.machines.stream()
                .filter(other -> other.id != leader && other.id != newest)
                .forEach(other -> group.isolate(other.id));
        mendingNanos = group.timeline.nowNanos() + 2_000_000_000;
        if (random.nextInt(4) == 0) {
            group.timeline.after(random.nextLong(50_000_000), () -> {
                if (!forget(group.machine(leader)) && aim > 0) {
                    blackOut();
                }
                group.blocked.clear();
                group.timeline.after(random.nextLong(200_000_000), this::cutWhileAiming);
            });
        }
    }

    /**
     * Each of the sender's links is left alone, held up or cut. A moment later the power may fail, or a machine that has had
     * time to answer may forget that it did, and hear no more of the sender.
     */
    private void aimAt(int sender) {
        for (Machine other : group.machines) {
            List<Integer> link = List.of(sender, other.id);
            switch (random.nextInt(3)) {
                case 0 -> group.blocked.add(link);
                case 1 -> group.hold(link, random.nextLong(400_000_000));
                default -> {}
            }
        }
        int sequel = random.nextInt(8);
        Machine victim = anyMachine();
        group.timeline.after(random.nextLong(10_000_000), () -> {
            if (sequel == 0 && aim > 0) {
                blackOut();
            } else if (sequel < 4 && forget(victim)) {
                group.blocked.removeIf(link -> !link.contains(sender));
                group.blocked.add(List.of(sender, victim.id));
            }
        });
    }

    private void cutWhileAiming() {
        if (aim > 0) {
            cutAnew();
        }
    }

    private void blackOut() {
        group.machines.forEach(keepers::stop);
        group.machines.forEach(keepers::start);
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
            case 10 -> blackOut();
            case 11 -> freeze(machine);
            case 12 -> hangDisk(machine);
            case 13 -> copyDisk(machine);
            default -> forget(machine);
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

    /** Gives a node an old or empty disk, if none has had one in this round. Its map goes back in time too. */
    private boolean forget(Machine machine) {
        if (!mayHarm) {
            return false;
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
        keepers.start(machine);
        return true;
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
        isHealing = true;
        aim = 0;
        mayHarm = false;
        keepers.promptness = 1;
        group.blocked.clear();
        group.machines.forEach(keepers::start);
        group.await("the end of all moves", () -> keepers.isSettled() && group.isHealthy());
        group.commit(2);
        group.awaitHealth();
        isHealing = false;
    }

    private Machine anyMember() {
        return group.machine(group.wanted.get(random.nextInt(group.wanted.size())));
    }

    private Machine anyMachine() {
        return group.machine(random.nextInt(group.machines.size()));
    }
}
