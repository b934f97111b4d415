package dev.vatline.bench.chaos.load;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.oracle.Step;
import dev.vatline.platform.wire.ClusterMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Settlement traffic from several clients, recorded at both ends. It needs only a way to reach the cluster. */
public final class Workload implements AutoCloseable {
    private static final int MOST_CLIENTS = 9;
    private static final long POLL_MILLIS = 50;

    private final ClientOptions options;
    private final Diary founder = new Diary("founder");
    private final List<Shift> shifts = new ArrayList<>();
    private final ChainTimes times;
    private final Network network;
    private final Shuffling shuffling;
    private long moves;

    /**
     * Builds the settlement network, and connects the clients.
     *
     * @param everyRegion whether clients sit in all regions, or only in that of the options
     * @param delayMillis between regions, for the chains' floors
     */
    public Workload(ClientOptions options, boolean everyRegion, double delayMillis, SplittableRandom random) {
        this.options = options;
        this.times = new ChainTimes(delayMillis);
        String prefix = "chaos-" + UUID.randomUUID().toString().substring(0, 8) + "-";
        List<ClusterMap.ReplicaSet> seats;
        try (Client client = Client.connect(options)) {
            ClusterMap map = client.clusterMap();
            String home = map.kernel(client.kernel()).region();
            seats = map.kernels().stream()
                    .filter(seat -> everyRegion || seat.region().equals(home))
                    .toList();
            network = Network.over(map, prefix, random);
            BENCH.deploy(client);
            network.build(client, founder);
        }
        try {
            int count = Math.min(seats.size(), MOST_CLIENTS);
            for (int index = 0; index < count; index++) {
                ClusterMap.ReplicaSet seat = seats.get(index * seats.size() / count);
                ClientOptions own = options.inRegion(seat.region()).onKernel(seat.kernel());
                shifts.add(new Shift("client" + index, own, network, times, random.split()));
            }
            shifts.parallelStream().forEach(Shift::prepare);
            shuffling = new Shuffling(options, prefix, new SplittableRandom(prefix.hashCode()));
        } catch (RuntimeException failure) {
            shifts.forEach(Shift::close);
            throw failure;
        }
    }

    /** A job is about eight calls. */
    public void start(double jobsPerSecond, double movesPerSecond) {
        shuffling.start(movesPerSecond);
        shifts.forEach(shift -> shift.start(jobsPerSecond / shifts.size()));
    }

    /** How many times a vat has been moved, once it has stopped. */
    public long moves() {
        return moves;
    }

    public ChainTimes times() {
        return times;
    }

    /** Starts no more jobs, waits for those under way, and returns what the clients recorded. */
    public List<Step> stop(Duration patience) throws InterruptedException {
        shifts.forEach(Shift::stop);
        moves = shuffling.stop(patience);
        long startNanos = System.nanoTime();
        while (!shifts.stream().allMatch(Shift::isIdle) && System.nanoTime() - startNanos < patience.toNanos()) {
            Thread.sleep(POLL_MILLIS);
        }
        List<Step> steps = new ArrayList<>(founder.steps());
        shifts.forEach(shift -> steps.addAll(shift.steps()));
        return steps;
    }

    /** Ends the clients' sessions, and reads back what the objects recorded. */
    public List<Step> audit() {
        shifts.forEach(Shift::leave);
        try (Client client = Client.connect(options)) {
            return Audit.read(client, network);
        }
    }

    /** Ends the workload's vats. */
    public void dismantle() {
        try (Client client = Client.connect(options)) {
            network.dismantle(client);
        }
    }

    @Override
    public void close() {
        shuffling.close();
        shifts.forEach(Shift::close);
    }
}
