package dev.vatline.node.map;

import dev.vatline.kernel.BusyShare;
import dev.vatline.kernel.VatLoad;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.balance.Decision;
import dev.vatline.node.balance.Measurements;
import dev.vatline.node.balance.Rests;
import dev.vatline.node.balance.Shift;
import dev.vatline.node.balance.VatBalancer;
import dev.vatline.node.balance.VatChoice;
import dev.vatline.node.load.DiskReport;
import dev.vatline.node.load.LoadHistory;
import dev.vatline.node.load.ShedOrder;
import dev.vatline.node.load.Speed;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** The planner, with nodes that check in every second and measure every three, and moves that take a second. */
final class ModelCluster {
    static final int DEAD_AFTER_SECONDS = 20;
    private static final int STEPS_PER_CORE = 50_000;

    /** A vat, with its work as a share of a core. */
    static final class ModelVat {
        final double work;
        final boolean isPinned;
        int kernel;
        long savedBytes;

        ModelVat(int kernel, double work, boolean isPinned) {
            this.kernel = kernel;
            this.work = work;
            this.isPinned = isPinned;
        }
    }

    final List<ModelVat> vats = new ArrayList<>();
    final Set<String> down = new HashSet<>();
    final Map<Integer, Integer> stalledPercent = new HashMap<>();
    final Map<Integer, Integer> computeFactors = new HashMap<>();

    /** Each kernel's beside that of its {@link #vats}, as a share of a core. */
    IntToDoubleFunction work = _ -> 0;

    /** How many times as long each node takes over the same turns, where its probe does not show it. */
    IntToDoubleFunction unseenFactor = _ -> 1;

    /** Each measurement of work is off by up to this share. */
    double noise;

    /** False while moves take longer than a second. */
    boolean settles = true;

    /** The seconds of work that wait in each kernel. */
    final Map<Integer, Double> backlogs = new HashMap<>();

    ClusterMetadata metadata;
    int vatsMoved;

    private final boolean separatesFollowers;
    private final Random random;
    private final Rests rests = new Rests();
    private final Map<Integer, LoadHistory> histories = new HashMap<>();
    private final Set<Long> refused = new HashSet<>();
    private final Map<Integer, Long> spells = new HashMap<>();
    private CheckIns roll;
    private Measurements measurements;
    private VatBalancer vatBalancer;
    private long seconds;

    ModelCluster(Layout layout, int nodesPerRegion, long seed) {
        this(layout, nodesPerRegion, seed, false);
    }

    ModelCluster(Layout layout, int nodesPerRegion, long seed, boolean separatesFollowers) {
        this(layout, Collections.nCopies(nodesPerRegion, ""), seed, separatesFollowers);
    }

    /** Each region has one node for each item of {@code zones}. */
    ModelCluster(Layout layout, List<String> zones, long seed) {
        this(layout, zones, seed, false);
    }

    private ModelCluster(Layout layout, List<String> zones, long seed, boolean separatesFollowers) {
        this.separatesFollowers = separatesFollowers;
        random = new Random(seed);
        List<Founding.Founder> founders = new ArrayList<>();
        for (String region : List.of("eu", "us", "asia")) {
            for (int i = 0; i < zones.size(); i++) {
                founders.add(new Founding.Founder(region + "-" + i, region, zones.get(i), new Address(region, i + 1)));
            }
        }
        metadata = Founding.metadata("test", layout, Tokens.digest("secret"), founders);
        restartAll();
        run(1);
    }

    /** Every node forgets what it has measured, and the map gets a new leader. */
    void restartAll() {
        roll = new CheckIns(
                1000 * seconds, 1000, DEAD_AFTER_SECONDS * 1000L, new FolderDoubts(metadata.map(), _ -> false));
        measurements = new Measurements();
        vatBalancer = new VatBalancer(measurements);
        histories.clear();
    }

    void amend(MetadataChange amendment) throws Amender.Objection {
        metadata = Amender.amend(metadata, amendment, roll, measurements);
    }

    /** Takes a share of a machine's time, which its probe shows and its turns feel. */
    void starve(int node, int percent) {
        stalledPercent.put(node, percent);
        IntToDoubleFunction others = unseenFactor;
        unseenFactor = each -> each == node ? 100.0 / (100 - percent) : others.applyAsDouble(each);
    }

    /** Moves a replica behind the planner's back. */
    void place(ReplicaSet seat, int from, int to) {
        MetadataDraft draft = new MetadataDraft(metadata);
        draft.put(new Shift(seat, from, to).result());
        metadata = draft.finish();
    }

    void fillDisk(int node) {
        measurements.add(node, new DiskReport(0, 100L << 30, List.of()));
    }

    /** Returns what was moved. */
    List<Decision> run(int length) {
        List<Decision> decisions = new ArrayList<>();
        for (int i = 0; i < length; i++) {
            seconds++;
            checkIn();
            MetadataDraft draft = new MetadataDraft(metadata);
            for (ReplicaSet seat : metadata.seats()) {
                if (settles && seat.replicas().stream().allMatch(roll::isPresent)) {
                    draft.put(new ReplicaSet(seat.kernel(), seat.region(), seat.replicas(), List.of()));
                }
            }
            Planner.shed(draft, roll, measurements, rests, vatBalancer).forEach(this::shed);
            decisions.addAll(Planner.step(draft, roll, measurements, rests));
            metadata = draft.finish();
        }
        return decisions;
    }

    List<ReplicaSet> kernels() {
        return metadata.map().kernels();
    }

    List<String> regionsOf(ReplicaSet seat) {
        return seat.replicas().stream()
                .map(node -> metadata.map().node(node).region())
                .toList();
    }

    double busiestLoop() {
        return busiestLoopWith(1);
    }

    /** Of those that have several replicas. */
    double busiestSharedLoop() {
        return busiestLoopWith(2);
    }

    /** With a follower at a third of its leader's work. */
    private double busiestLoopWith(int leastReplicas) {
        double[] works = works();
        Map<List<Integer>, DoubleSummaryStatistics> loops = new HashMap<>();
        for (ReplicaSet seat : kernels()) {
            for (int node : seat.replicas()) {
                loops.computeIfAbsent(
                                List.of(node, seat.kernel() % metadata.layout().kernelsPerNode()),
                                _ -> new DoubleSummaryStatistics())
                        .accept(works[seat.kernel()] / (node == seat.replicas().getFirst() ? 1 : 3));
            }
        }
        return loops.values().stream()
                .filter(loop -> loop.getCount() >= leastReplicas)
                .mapToDouble(DoubleSummaryStatistics::getSum)
                .max()
                .orElseThrow();
    }

    private double[] works() {
        double[] works = IntStream.range(0, kernels().size()).mapToDouble(work).toArray();
        vats.forEach(vat -> works[vat.kernel] += vat.work);
        return works;
    }

    private void shed(ShedOrder order) {
        List<VatLoad> busiest = IntStream.range(0, vats.size())
                .filter(vat -> vats.get(vat).kernel == order.kernel())
                .mapToObj(vat -> new VatLoad(vat, "", 0, (long) (1e9 * vats.get(vat).work), 1000))
                .sorted(Comparator.comparingLong(VatLoad::nanos).reversed())
                .toList();
        for (VatChoice choice : VatChoice.of(order, busiest, refused, vat -> vats.get((int) vat).savedBytes)) {
            ModelVat vat = vats.get((int) choice.vat());
            if (vat.isPinned) {
                refused.add(choice.vat());
            } else {
                vat.kernel = choice.to();
                vatsMoved++;
            }
        }
    }

    private void checkIn() {
        double[] works = works();
        Map<Integer, Map<Integer, LoadHistory.Period>> led = new HashMap<>();
        for (ReplicaSet seat : kernels()) {
            int leader = seat.replicas().getFirst();
            double measured = works[seat.kernel()]
                    * computeFactors.getOrDefault(leader, 1)
                    * unseenFactor.applyAsDouble(leader)
                    * (1 + noise * random.nextDouble(-1, 1));
            led.computeIfAbsent(leader, _ -> new HashMap<>())
                    .put(
                            seat.kernel(),
                            new LoadHistory.Period(
                                    new BusyShare(
                                            Math.min(1, measured),
                                            Math.min(1, measured),
                                            STEPS_PER_CORE * works[seat.kernel()]),
                                    behindMillis(seat.kernel(), measured)));
        }
        for (Member node : metadata.map().nodes()) {
            if (node.standing() != Standing.REMOVED && !down.contains(node.name())) {
                roll.heard(node.id(), 1000 * seconds);
                if ((seconds + node.id()) % 3 == 0) {
                    report(node.id(), led.getOrDefault(node.id(), Map.of()));
                }
            }
        }
        roll.advance(metadata.map(), 1000 * seconds);
    }

    /** Works a second off the kernel's backlog. */
    private long behindMillis(int kernel, double work) {
        double backlog = backlogs.merge(kernel, 0.0, (last, _) -> Math.max(0, last + work - 1));
        return spells.merge(kernel, 0L, (last, _) -> backlog > 0 ? last + 1000 : 0);
    }

    private void report(int node, Map<Integer, LoadHistory.Period> led) {
        var speed = new Speed(stalledPercent.getOrDefault(node, 0), 20_000L * computeFactors.getOrDefault(node, 1));
        LoadHistory history = histories.computeIfAbsent(
                node,
                _ -> new LoadHistory(
                        metadata.layout().kernelsPerNode(), separatesFollowers ? Optional.of(1) : Optional.empty()));
        measurements.add(node, history.add(speed, led));
    }
}
