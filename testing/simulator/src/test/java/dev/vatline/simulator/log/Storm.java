package dev.vatline.simulator.log;

import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.simulator.consensus.CommitCheck;
import dev.vatline.simulator.consensus.FaultAimer;
import dev.vatline.simulator.machine.SimulatedDisk;
import dev.vatline.simulator.machine.SimulatedProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** One run of random faults under load, after which everything is healed and progress is demanded. */
final class Storm {
    private final Group group;
    private final SplittableRandom random;
    private final Map<Integer, SimulatedDisk.Image> images = new HashMap<>();

    /** The one machine whose disk has been harmed, until it is known to be whole again. */
    private Machine harmed;

    /** The share of the moments of elections and moves that get a fault. It is zero while progress is demanded. */
    private double aim;

    private final double usualAim;

    /** Counts the aimed partitions, so that the end of one does not end a later one. */
    private int divisions;

    Storm(long seed) {
        this(seed, List.of(1, 3, 3, 3, 3, 3, 5));
    }

    private Storm(long seed, List<Integer> counts) {
        random = new SplittableRandom(seed);
        int replicas = counts.get(random.nextInt(counts.size()));
        int regions = replicas == 6 ? 3 : replicas;
        boolean isSpread = replicas > 1 && seed % 2 == 1;
        int machines = replicas == 1 ? 1 : isSpread ? replicas + regions : replicas + 2;
        group = new Group(random.nextLong(), replicas, machines, LogTuning.TINY);
        if (isSpread) {
            group.dealToRegions(regions);
        }
        group.delayNanos = random.nextInt(4) == 0 ? 40_000_000 : 100_000;
        for (Machine machine : group.machines) {
            machine.disk.setSyncNanos(0, random.nextInt(4) == 0 ? 30_000_000 : 1_000_000);
            machine.start();
        }
        usualAim = List.of(0.0, 0.1, 0.3).get(random.nextInt(3));
        aim = usualAim;
        FaultAimer aimer = new FaultAimer(random);
        CommitCheck commits = new CommitCheck();
        group.tap = (link, packet) -> {
            Message message = Packets.decode(packet);
            commits.sent(message);
            if (aimer.sent(message, aim).isPresent()) {
                aimAt(link);
            } else if (isLeadersRelease(link, message) && random.nextDouble() < aim / 100) {
                group.timeline.after(0, () -> forgetBehindLatePackets(group.machine(link.getFirst())));
            }
        };
    }

    static Storm ofSix(long seed) {
        return new Storm(seed, List.of(6));
    }

    /** The seeds whose groups have each replica in a region of its own, unless they have only one. */
    static LongStream spreadSeeds() {
        return LongStream.iterate(1, seed -> seed + 2);
    }

    Storm withTentativeBatches() {
        group.isTentative = true;
        return this;
    }

    /** Returns a number that any difference between two runs would change. */
    long run() {
        for (int round = 0; round < 40; round++) {
            Machine chosen = group.machine(random.nextInt(group.machines.size()));
            fault(chosen, group.leader() != null && random.nextBoolean() ? group.leader() : chosen);
            if (random.nextInt(3) == 0) {
                load(random.nextInt(5));
            } else {
                load(random.nextInt(random.nextBoolean() ? 200 : 2500));
            }
            if (round == 2 || random.nextInt(6) == 0) {
                recover();
                switch (group.founders.size() > 1 ? random.nextInt(4) : -1) {
                    case 0 -> restartBesideADeadMember();
                    case 1, 2 -> moveUnderAimedFaults();
                    default -> {}
                }
                aim = usualAim;
            }
        }
        recover();
        group.checkEveryReplica();
        return group.packets * 31 + group.timeline.nowNanos() + group.ledger.released();
    }

    private void load(int millis) {
        for (int passed = 0; passed < millis; ) {
            for (int burst = random.nextInt(4); burst > 0; burst--) {
                group.machines.forEach(Machine::write);
            }
            int step = 1 + random.nextInt(random.nextBoolean() ? 3 : 100);
            group.run(step);
            passed += step;
        }
    }

    private void fault(Machine chosen, Machine machine) {
        if (!chosen.isUp()) {
            chosen.start();
            return;
        }
        switch (random.nextInt(18)) {
            case 0 -> restartSoon(machine, machine::kill);
            case 1 -> restartSoon(machine, machine::losePower);
            case 2, 3 ->
                machine.disk.crashAtWrite(
                        1 + random.nextInt(30), random.nextBoolean() ? machine::kill : machine::losePower);
            case 4 -> group.machines.forEach(each -> restartSoon(each, each::losePower));
            case 5 -> {
                SimulatedProcess process = machine.process;
                process.pause();
                later(process::resume);
            }
            case 6 -> {
                group.isolate(machine.id);
                later(group.blocked::clear);
            }
            case 7 -> {
                group.blocked.add(List.of(machine.id, random.nextInt(group.machines.size())));
                group.machines.stream().filter(Machine::isUp).forEach(each -> each.replica.connectionLost(machine.id));
            }
            case 8 -> {
                group.loss = random.nextBoolean() ? random.nextDouble(0.3) : 0;
                group.duplication = random.nextDouble(0.2);
                group.jitterNanos = random.nextLong(20_000_000);
            }
            case 9 -> {
                machine.disk.setFull(true);
                later(() -> machine.disk.setFull(false));
            }
            case 10 -> {
                machine.disk.failSyncs(true);
                later(() -> machine.disk.failSyncs(false));
            }
            case 11 -> images.put(machine.id, machine.disk.copy());
            case 12, 13 -> harm(machine);
            case 14 -> moveMember();
            case 15, 16 -> machine.disk.delaySyncs(random.nextLong(400_000_000));
            default -> machine.replica.wishes().setPreferredLeader(chosen.id);
        }
    }

    private static boolean isLeadersRelease(List<Integer> link, Message message) {
        return message instanceof Message.Release
                || (message instanceof Message.RoutedRelease routed && routed.leader() == link.getFirst());
    }

    /** Divides the group around the sender of a packet, which is then lost, or has any other fault follow at once. */
    private void aimAt(List<Integer> link) {
        if (random.nextInt(4) == 0) {
            Machine victim = group.machine(link.get(random.nextInt(2)));
            group.timeline.after(0, () -> fault(victim, victim));
            return;
        }
        List<Integer> side = random.nextBoolean() ? link.subList(0, 1) : List.of(link.getFirst(), anyMember());
        group.blocked.clear();
        for (int inside : side) {
            group.machines.stream()
                    .filter(other -> !side.contains(other.id))
                    .forEach(other ->
                            group.blocked.addAll(List.of(List.of(inside, other.id), List.of(other.id, inside))));
        }
        int division = ++divisions;
        group.timeline.after(random.nextLong(8_000_000_000L), () -> {
            if (division == divisions) {
                group.blocked.clear();
            }
        });
    }

    /** The leader's last packets are held up until after it has come back, perhaps with an old disk. */
    private void forgetBehindLatePackets(Machine leader) {
        if (aim == 0 || harmed != null || !leader.isUp() || leader.process.isPaused()) {
            return;
        }
        harmed = leader;
        SimulatedDisk.Image image = leader.disk.copy();
        group.late.add(leader.id);
        leader.write();
        group.timeline.after(random.nextLong(40_000_000), () -> {
            group.late.remove(leader.id);
            leader.kill();
            leader.disk.restore(image);
            leader.start();
        });
    }

    private int anyMember() {
        List<Integer> members = group.machines.stream()
                .filter(Machine::isUp)
                .flatMap(machine -> machine.status().voters().stream())
                .toList();
        return members.isEmpty() ? 0 : members.get(random.nextInt(members.size()));
    }

    /** With no other faults, so that each aimed one has time to tell. */
    private void moveUnderAimedFaults() {
        aim = 0.3;
        moveMember();
        for (int tenth = 0; tenth < 60; tenth++) {
            group.machines.forEach(Machine::write);
            group.run(100);
        }
    }

    /** Service must resume after each restart, also during a move. The dead member is left for later faults to meet. */
    private void restartBesideADeadMember() {
        // Elections back off after faults, which would put off the first step.
        group.run(30_000);
        Machine dead = group.machine(group.wanted.get(random.nextInt(group.wanted.size())));
        dead.losePower();
        group.awaitSilence(dead, 6_000);
        if (random.nextBoolean()) {
            moveMember();
        }
        for (int restart = 0; restart < 2; restart++) {
            load(random.nextInt(600));
            Machine machine = group.machine(random.nextInt(group.machines.size()));
            if (machine != dead) {
                machine.losePower();
                group.run(random.nextInt(2000));
                machine.start();
                group.await(
                        "a leader beside the dead member " + dead.id,
                        () -> machine.replica.leader() >= 0 || !group.wanted.contains(machine.id));
                group.commit(1);
            }
        }
    }

    private void harm(Machine machine) {
        if (harmed != null || group.founders.size() == 1) {
            return;
        }
        harmed = machine;
        SimulatedDisk.Image image = images.get(machine.id);
        switch (random.nextInt(4)) {
            case 0 -> restartSoon(machine, machine::destroy);
            case 1 -> machine.disk.corrupt();
            case 2 ->
                restartSoon(machine, () -> {
                    machine.losePower();
                    machine.disk.corrupt();
                });
            default ->
                restartSoon(machine, () -> {
                    machine.kill();
                    machine.disk.restore(image != null ? image : machine.disk.copy());
                });
        }
    }

    private void moveMember() {
        List<Integer> all = new ArrayList<>(
                group.machines.stream().map(machine -> machine.id).toList());
        Collections.shuffle(all, random);
        Map<String, Integer> taken = new HashMap<>();
        int share = group.founders.size() == 6 ? 2 : 1;
        all.removeIf(id -> !group.regions.isEmpty() && taken.merge(group.regions.get(id), 1, Integer::sum) > share);
        group.want(List.copyOf(all.subList(0, group.founders.size())));
    }

    private void restartSoon(Machine machine, Runnable stop) {
        stop.run();
        later(() -> {
            if (!machine.isUp()) {
                machine.start();
            }
        });
    }

    private void later(Runnable task) {
        group.timeline.after(random.nextLong(random.nextBoolean() ? 50_000_000 : 4_000_000_000L), task);
    }

    /** Heals everything. A harmed machine is restarted, so that no damage stays hidden in it. */
    private void recover() {
        aim = 0;
        group.run(0);
        group.machines.forEach(machine -> machine.disk.cancelCrash());
        group.machines.forEach(machine -> machine.disk.delaySyncs(0));
        group.run(4000);
        group.blocked.clear();
        group.loss = 0;
        if (harmed != null) {
            harmed.kill();
        }
        group.machines.stream().filter(machine -> !machine.isUp()).forEach(Machine::start);
        group.run(1000);
        group.awaitHealth();
        group.commit(3);
        if (harmed != null && !group.wanted.contains(harmed.id)) {
            harmed.destroy();
            harmed.start();
        }
        harmed = null;
    }
}
