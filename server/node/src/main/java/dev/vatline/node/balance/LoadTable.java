package dev.vatline.node.balance;

import dev.vatline.node.load.ListedMove;
import dev.vatline.node.load.LoadReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * How busy each loop of each usable node would be under some placement, as a share of its time. A kernel's work goes where
 * the kernel goes, so the table is right as soon as a move is decided.
 *
 * <p>A node whose followers have loops of their own gives each kernel that it leads a loop too, while it has one free. Its followers'
 * loops count as one slot, which is relieved only if the node stays slow.
 */
public final class LoadTable {
    /** A move of less work than this is not worth making. */
    static final double LEAST_WORK = 0.01;

    /** What following a kernel costs, beside leading it. */
    private static final double FOLLOWER_SHARE = 1.0 / 3;

    /** The map's work for each node that checks in. Every keeper is charged, since any may come to lead. */
    private static final double MAP_WORK_PER_NODE = 0.0001;

    /** A loop is overloaded past this much of its region's mean, and {@link #LEAST_WORK} more. */
    private static final double OVERLOADED = 1.15;

    /** Evening the counts may fill a loop only this far, so that it causes no move for load. */
    private static final double FULL = 1.05;

    /** One loop of one node. */
    record Slot(int node, int loop) {}

    /**
     * One node. Its figures are by loop, and for a machine of the usual speed.
     *
     * @param loops how many it usually leads on. Any spare ones come next, and then the followers' slot.
     * @param leads the loop of each kernel that it is to lead
     * @param led the part of {@code work} that its own kernels' vats take
     * @param doubt how far off {@code work} may be
     * @param excused the part of {@code work} that may only show how machines differ
     */
    private record Row(
            String region,
            StepPrice price,
            Speeds speeds,
            int loops,
            boolean separatesFollowers,
            Map<Integer, Integer> leads,
            double slowness,
            boolean hasBeenSlow,
            boolean hasStayedSlow,
            double[] work,
            double[] led,
            double[] doubt,
            double[] excused) {}

    private final Map<String, List<Integer>> usableByRegion;
    private final Measurements measurements;
    private final Rests.Resting resting;
    private final DiskRoom room;
    private final Map<Integer, Row> rows = new LinkedHashMap<>();
    private final Map<String, Double> means = new HashMap<>();
    private final Map<String, Double> ledMeans = new HashMap<>();

    /** The groups that are {@code resting} must not move for load or for the counts. */
    public LoadTable(
            Map<String, List<Integer>> usableByRegion,
            List<ReplicaSet> seats,
            Measurements measurements,
            Placement placement,
            Rests.Resting resting) {
        this.usableByRegion = usableByRegion;
        this.measurements = measurements;
        this.resting = resting;
        room = new DiskRoom(seats, measurements);
        usableByRegion.forEach((region, nodes) -> {
            Speeds speeds = new Speeds(nodes.stream().map(measurements::of).toList());
            StepPrice price = new StepPrice(nodes.stream()
                    .flatMap(node -> measurements.of(node).kernels().stream())
                    .toList());
            for (int node : nodes) {
                LoadReport report = measurements.of(node);
                boolean separatesFollowers =
                        placement != Placement.REGION && report.spareLoops().isPresent();
                int slots = report.loops()
                        + (separatesFollowers ? report.spareLoops().orElseThrow() + 1 : 0);
                rows.put(
                        node,
                        new Row(
                                region,
                                price,
                                speeds,
                                report.loops(),
                                separatesFollowers,
                                new HashMap<>(),
                                speeds.slowness(report),
                                speeds.hasBeenSlow(report) || resting.nodes().contains(node),
                                speeds.hasStayedSlow(report),
                                new double[slots],
                                new double[slots],
                                new double[slots],
                                new double[slots]));
            }
        });
        seats.forEach(seat -> add(seat, 1));
        usableByRegion.forEach((region, nodes) -> {
            means.put(region, mean(nodes, Row::work));
            ledMeans.put(region, mean(nodes, Row::led));
        });
    }

    public void enter(Shift shift) {
        add(shift.seat(), -1);
        add(shift.result(), 1);
        room.add(shift.seat(), -1);
        room.add(shift.result(), 1);
    }

    public DiskRoom room() {
        return room;
    }

    /** Whether a node should be given nothing that another can take. */
    public boolean isAvoided(int node) {
        return row(node).hasBeenSlow || measurements.hasBeenBehind(node);
    }

    /** That of its busiest loop. */
    public double load(int node) {
        return slots(node).stream().mapToDouble(this::load).max().orElseThrow();
    }

    /**
     * Whether a group may move to even the counts. If it has work, the move must serve the {@link Balancer}'s own end, and take it
     * from a loop that is over full to one that does not become so. Then neither undoes the other's moves. Only that one
     * copies a working leader, or any working group while nodes rest, unless the lead {@linkplain #fillsAVacancy fills a vacancy}.
     * A kernel that is behind is left to that one altogether.
     */
    public boolean allows(Shift shift) {
        Slot source = slot(shift.seat(), shift.from());
        Slot gainer = gainer(shift);
        double full = FULL * mean(gainer);
        boolean mayWork = !(shift.copies()
                        && (shift.kind() == ListedMove.Kind.LEADER
                                || !resting.nodes().isEmpty()))
                && ((isOfFollowers(source) && isOfFollowers(gainer))
                        || (sureLoad(source) > full && loadAfter(gainer, shift) <= full));
        return !isResting(shift.seat())
                && !isAvoided(shift.to())
                && !isBehind(leaderOf(shift.seat()))
                && room.allows(shift)
                && (mayWork || fillsAVacancy(shift) || work(shift.seat().kernel()) < LEAST_WORK);
    }

    /** Whether a lead goes from a node with more working kernels than loops to one with fewer, as after that one's rest. */
    private boolean fillsAVacancy(Shift shift) {
        return shift.kind() == ListedMove.Kind.LEADER
                && workingLeads(shift.from()) > row(shift.from()).loops
                && workingLeads(shift.to()) < row(shift.to()).loops
                && isKnown(shift.to())
                && loadAfter(gainer(shift), shift) < load(leaderOf(shift.seat())) + LEAST_WORK;
    }

    private long workingLeads(int node) {
        return row(node).leads.keySet().stream()
                .filter(kernel -> work(kernel) >= LEAST_WORK)
                .count();
    }

    /** The busiest first. */
    List<Slot> overloaded() {
        return rows.keySet().stream()
                .flatMap(node -> slots(node).stream())
                .filter(this::isOverloaded)
                .sorted((one, other) -> Double.compare(load(other), load(one)))
                .toList();
    }

    boolean isOverloaded(Slot slot) {
        return isOfFollowers(slot) ? hasStayedSlow(slot.node) : sureLoad(slot) > OVERLOADED * mean(slot) + LEAST_WORK;
    }

    boolean isBehind(Slot slot) {
        return behindMillis(slot) > 0;
    }

    /** The first words of a reason to relieve a loop, if it is behind. */
    String explainLag(Slot slot) {
        return isBehind(slot) ? "work had waited for " + behindMillis(slot) / 1000 + " s, and " : "";
    }

    /** For how long a kernel that runs there has had more work than it could do, or zero. */
    private int behindMillis(Slot slot) {
        Row row = row(slot.node);
        return measurements.of(slot.node).kernels().stream()
                .filter(work -> slot.loop
                        == (row.separatesFollowers
                                ? row.leads.getOrDefault(work.kernel(), -1)
                                : ClusterMetadata.loopOf(work.kernel(), row.loops)))
                .mapToInt(work -> work.behindMillis().orElse(0))
                .max()
                .orElse(0);
    }

    /** Its load, without the part that may only show how machines differ. */
    double sureLoad(Slot slot) {
        return load(slot) - row(slot.node).excused[slot.loop];
    }

    /** A slow node is also charged for the time that it is not there, since each call waits for that however few there are. */
    double load(Slot slot) {
        return busyShare(slot) + 1 - 1 / slowness(slot.node);
    }

    /** The share of its time that its work takes. Above one it falls behind. */
    double busyShare(Slot slot) {
        return slowness(slot.node) * row(slot.node).work[slot.loop];
    }

    double loadAfter(Slot slot, Shift shift) {
        return load(slot) + slowness(slot.node) * (workIn(shift.result(), slot) - workIn(shift.seat(), slot));
    }

    /** How far its load has lately varied, either way. */
    double doubt(Slot slot) {
        return row(slot.node).doubt[slot.loop];
    }

    /** Of the loops in its region. */
    double mean(Slot slot) {
        return Objects.requireNonNull(means.get(row(slot.node).region));
    }

    /** The work of the vats in the kernels that a loop leads. */
    double led(Slot slot) {
        return row(slot.node).led[slot.loop];
    }

    double meanLed(Slot slot) {
        return Objects.requireNonNull(ledMeans.get(row(slot.node).region));
    }

    /** Whether a kernel is staying where it is, and has been measured there for long enough. */
    boolean isSettled(ReplicaSet seat) {
        Measurements.Measured measured = measurements.kernels.get(seat.kernel());
        return measured != null
                && measured.isSteady()
                && measured.node() == seat.replicas().getFirst()
                && seat.leaving().isEmpty()
                && seat.replicas().stream().allMatch(this::isUsable);
    }

    Slot leaderOf(ReplicaSet seat) {
        return slot(seat, seat.replicas().getFirst());
    }

    public double slowness(int node) {
        return row(node).slowness;
    }

    /** Whether a node runs much better than a slow one of its region. */
    boolean isFaster(int node, int slowNode) {
        return row(node).speeds.isFaster(measurements.of(node), measurements.of(slowNode));
    }

    boolean hasStayedSlow(int node) {
        return row(node).hasStayedSlow;
    }

    boolean isResting(ReplicaSet seat) {
        return resting.groups().contains(seat.kernel());
    }

    /** Whether a group has been measured for long enough where it is. */
    boolean isSteady(int group) {
        return group == ClusterMetadata.KEEPERS || measurements.isSteady(group);
    }

    /** Whether the same holds for a node, and all that it leads. */
    boolean isKnown(int node) {
        return measurements.isKnown(node);
    }

    boolean isUsable(int node) {
        return rows.containsKey(node);
    }

    /** The usable nodes of a node's region, itself among them. */
    List<Integer> regionOf(int node) {
        return Objects.requireNonNull(usableByRegion.get(row(node).region));
    }

    /** Where a node's replica runs, or would. */
    Slot slot(ReplicaSet seat, int node) {
        Row row = row(node);
        int usual = ClusterMetadata.loopOf(seat.kernel(), row.loops);
        if (!row.separatesFollowers || seat.kernel() == ClusterMetadata.KEEPERS) {
            return new Slot(node, usual);
        }
        int ofFollowers = row.work.length - 1;
        if (seat.replicas().getFirst() != node) {
            return new Slot(node, ofFollowers);
        }
        return new Slot(
                node,
                Objects.requireNonNullElseGet(
                        row.leads.get(seat.kernel()),
                        () -> IntStream.concat(IntStream.of(usual), IntStream.range(0, ofFollowers))
                                .boxed()
                                .min(Comparator.comparingInt(loop -> Collections.frequency(row.leads.values(), loop)))
                                .orElseThrow()));
    }

    Slot gainer(Shift shift) {
        return slot(shift.result(), shift.to());
    }

    /** What a group's leader does, on a machine of the usual speed. */
    double work(int group) {
        if (group == ClusterMetadata.KEEPERS) {
            return MAP_WORK_PER_NODE * measurements.nodes.size();
        }
        return cores(group, work -> work.whole().median());
    }

    /** The part of that which its vats take. */
    double vatWork(int kernel) {
        return cores(kernel, work -> work.inVats().median());
    }

    double vatDoubt(int kernel) {
        return cores(kernel, work -> work.inVats().doubt());
    }

    /** The part of a group's work that may only show that its leader's machine is somewhat slower than most. */
    double excusedPart(int group) {
        Measurements.Measured measured = measurements.kernels.get(group);
        Row row = measured == null ? null : rows.get(measured.node());
        return measured == null || row == null || row.slowness > 1 ? 0 : 1 - row.price.surePart(measured.work());
    }

    /** The part of a group's work that falls to a node. */
    double workOn(ReplicaSet seat, int node) {
        return share(seat, node) * work(seat.kernel());
    }

    private double workIn(ReplicaSet seat, Slot slot) {
        return slot(seat, slot.node).equals(slot) ? workOn(seat, slot.node) : 0;
    }

    private boolean isOfFollowers(Slot slot) {
        return row(slot.node).separatesFollowers && slot.loop == row(slot.node).work.length - 1;
    }

    /** Slow nodes are meant to do nothing, so they have no part in the mean. */
    private double mean(List<Integer> nodes, Function<Row, double[]> byLoop) {
        List<Row> all = nodes.stream().map(this::row).toList();
        double sum = all.stream()
                .flatMapToDouble(
                        row -> Arrays.stream(byLoop.apply(row), 0, row.work.length - (row.separatesFollowers ? 1 : 0)))
                .sum();
        return sum
                / Math.max(
                        1,
                        all.stream()
                                .filter(row -> row.slowness == 1)
                                .mapToInt(Row::loops)
                                .sum());
    }

    private void add(ReplicaSet seat, int sign) {
        for (int node : seat.replicas()) {
            if (isUsable(node)) {
                int loop = slot(seat, node).loop;
                if (seat.replicas().getFirst() == node && seat.kernel() != ClusterMetadata.KEEPERS) {
                    row(node).leads.compute(seat.kernel(), (_, _) -> sign > 0 ? loop : null);
                }
                row(node).work[loop] += sign * workOn(seat, node);
                row(node).led[loop] += seat.replicas().getFirst() == node ? sign * vatWork(seat.kernel()) : 0;
                row(node).excused[loop] += sign * workOn(seat, node) * excusedPart(seat.kernel());
                row(node).doubt[loop] += sign * share(seat, node) * doubt(seat.kernel());
            }
        }
    }

    private double doubt(int group) {
        return cores(group, work -> work.whole().doubt());
    }

    private double cores(int group, ToIntFunction<LoadReport.Work> microsPerSecond) {
        Measurements.Measured measured = measurements.kernels.get(group);
        if (measured == null) {
            return 0;
        }
        return microsPerSecond.applyAsInt(measured.work())
                / 1e6
                / (isUsable(measured.node()) ? slowness(measured.node()) : 1);
    }

    /** How much of a group's work falls to its loop on a node. */
    private double share(ReplicaSet seat, int node) {
        if (!seat.replicas().contains(node)) {
            return 0;
        }
        if (seat.replicas().getFirst() == node || seat.kernel() == ClusterMetadata.KEEPERS) {
            return 1;
        }
        return FOLLOWER_SHARE / (row(node).separatesFollowers ? (Placement.SPREAD_REGIONS - 1) * row(node).loops : 1);
    }

    private List<Slot> slots(int node) {
        return IntStream.range(0, row(node).work.length)
                .mapToObj(loop -> new Slot(node, loop))
                .toList();
    }

    private Row row(int node) {
        return Objects.requireNonNull(rows.get(node));
    }
}
