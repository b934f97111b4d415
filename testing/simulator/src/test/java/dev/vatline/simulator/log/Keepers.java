package dev.vatline.simulator.log;

import dev.vatline.log.raft.Message.Answer;
import dev.vatline.log.rejoin.OverrideQuorum;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Stands in for the cluster's map and the nodes that follow it. Each node hears of a new map in its own time, opens a
 * replica while its map names it, and deletes that replica when a move has ended.
 */
final class Keepers {
    /** One version of the map. */
    record Seat(long version, List<Integer> wanted, List<Integer> leaving) {
        boolean names(int member) {
            return wanted.contains(member) || leaving.contains(member);
        }
    }

    private static final long TICK_NANOS = 50_000_000;

    /** The chance that a node catches up with the map at one tick. */
    double promptness = 1;

    private final Group group;
    private final SplittableRandom random;
    private final Seat first;
    private final Set<Machine> stopped = new HashSet<>();
    private final long[] versionsAtStart;
    private Seat latest;

    Keepers(Group group, SplittableRandom random) {
        this.group = group;
        this.random = random;
        first = new Seat(0, group.founders, List.of());
        latest = first;
        versionsAtStart = new long[group.machines.size()];
        for (Machine machine : group.machines) {
            machine.seat = first;
            follow(machine);
        }
        tick();
    }

    Seat first() {
        return first;
    }

    boolean isSettled() {
        return latest.leaving.isEmpty() && group.machines.stream().allMatch(machine -> latest.equals(machine.seat));
    }

    /** Gives one replica to another node, in the same region if there are any. It may overtake a move, or undo one. */
    void move() {
        moveFrom(latest.wanted.get(random.nextInt(latest.wanted.size())));
    }

    void moveFrom(int from) {
        List<Integer> spare = group.machines.stream()
                .map(machine -> machine.id)
                .filter(id -> !latest.wanted.contains(id))
                .filter(id -> group.regions.isEmpty() || group.regions.get(id).equals(group.regions.get(from)))
                .toList();
        int to = spare.get(random.nextInt(spare.size()));
        moveTo(latest.wanted.stream().map(id -> id == from ? to : id).toList());
    }

    /** Gives the group more replicas, whether or not a move is under way. */
    void growTo(int replicas) {
        List<Integer> wanted = new ArrayList<>(latest.wanted);
        while (wanted.size() < replicas) {
            int id = random.nextInt(group.machines.size());
            if (!wanted.contains(id) && hasRoom(wanted, id, replicas)) {
                wanted.add(id);
            }
        }
        moveTo(wanted);
    }

    void shrinkTo(int replicas) {
        List<Integer> wanted = new ArrayList<>();
        for (int id : latest.wanted) {
            if (wanted.size() < replicas && hasRoom(wanted, id, replicas)) {
                wanted.add(id);
            }
        }
        moveTo(wanted);
    }

    /** Whether a node's region, if there are any, has under a third of so many replicas. */
    private boolean hasRoom(List<Integer> wanted, int id, int replicas) {
        return group.regions.isEmpty()
                || 3
                                * wanted.stream()
                                        .filter(other ->
                                                group.regions.get(other).equals(group.regions.get(id)))
                                        .count()
                        < replicas;
    }

    /**
     * Does as an operator who accepts no loss, and returns whether the override was allowed.
     *
     * @param reached the nodes on that operator's side of any cut
     */
    boolean override(List<Machine> reached, List<Integer> destroyed) {
        Seat seat = reached.getFirst().seat;
        List<Integer> holders =
                Stream.concat(seat.wanted.stream(), seat.leaving.stream()).toList();
        Map<Integer, Answer> answers = new TreeMap<>();
        reached.stream()
                .filter(machine -> machine.isUp() && holders.contains(machine.id))
                .forEach(machine -> machine.replica.contents().ifPresent(answer -> answers.put(machine.id, answer)));
        var quorum = new OverrideQuorum(seat.wanted.size(), holders, answers.keySet(), answers);
        boolean isAllowed = quorum.hasMost(destroyed) && quorum.holdsEveryCommit();
        for (int member : isAllowed ? answers.keySet() : Set.<Integer>of()) {
            group.machine(member).replica.wishes().setPresent(answers.keySet());
            group.machine(member).replica.overrideGate();
        }
        return isAllowed;
    }

    void moveTo(List<Integer> wanted) {
        publish(
                wanted,
                Stream.concat(latest.leaving.stream(), latest.wanted.stream())
                        .filter(id -> !wanted.contains(id))
                        .toList());
    }

    /** Cuts a node's power, and keeps it off. */
    void stop(Machine machine) {
        stopped.add(machine);
        if (machine.isUp()) {
            machine.losePower();
        }
    }

    void start(Machine machine) {
        if (stopped.remove(machine)) {
            versionsAtStart[machine.id] = latest.version;
            follow(machine);
        }
    }

    private void publish(List<Integer> wanted, List<Integer> leaving) {
        latest = new Seat(latest.version + 1, List.copyOf(wanted), List.copyOf(leaving));
        group.wanted = latest.wanted;
    }

    private void tick() {
        for (Machine machine : group.machines) {
            if (stopped.contains(machine) || (machine.isUp() && machine.process.isPaused())) {
                continue;
            }
            if (!latest.equals(machine.seat) && random.nextDouble() < promptness) {
                machine.seat = latest;
                follow(machine);
            }
            Seat seat = machine.seat;
            if (machine.leadership != null && !seat.leaving.isEmpty()) {
                machine.leadership.confirmMembers(seat.wanted, () -> {
                    if (seat.equals(latest)) {
                        publish(seat.wanted, List.of());
                    }
                });
            }
        }
        group.timeline.after(TICK_NANOS, this::tick);
    }

    private void follow(Machine machine) {
        boolean isMapRecent = machine.seat.version >= versionsAtStart[machine.id];
        if (machine.seat.names(machine.id)) {
            if (machine.isUp()) {
                machine.readMap();
            } else {
                machine.start();
            }
            machine.replica.setMayFound(isMapRecent);
            return;
        }
        if (machine.isUp()) {
            machine.kill();
        }
        if (isMapRecent) {
            machine.disk.erase();
        }
    }
}
