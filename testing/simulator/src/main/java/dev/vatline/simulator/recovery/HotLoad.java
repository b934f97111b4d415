package dev.vatline.simulator.recovery;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The part of the peak that meets at its hottest account, which is in kernel 0, and a little traffic between the other
 * kernels. A client in each region times calls to that account, and far chains that avoid it.
 */
final class HotLoad {
    /** What each of 600 nodes sends to the first of 30,000 accounts at the peak. */
    private static final double HOT_CALLS_PER_SECOND = 12;

    private static final double OTHER_CALLS_PER_SECOND = 4;
    private static final int REGIONS = 3;
    private static final int PARTNERS_PER_REGION = 8;
    private static final int RAMP_SECONDS = 10;
    private static final int HOPS = 10;
    private static final Duration SAMPLE_GAP = Duration.ofMillis(100);

    /** One timed request. It has taken for ever until it is answered. */
    static final class Sample {
        final boolean isChain;
        final long startNanos;
        long nanos = Long.MAX_VALUE;

        private Sample(boolean isChain, long startNanos) {
            this.isChain = isChain;
            this.startNanos = startNanos;
        }
    }

    final List<Sample> samples = new ArrayList<>();

    private final World world;
    private final SplittableRandom random;
    private final double scale;
    private final int perRegion;
    private final List<Client> clients = new ArrayList<>();
    private final List<List<Branch>> branchesByClient = new ArrayList<>();
    private final int[][] partners;
    private boolean isStopped;
    private long wrong;

    /** In a cluster that is {@code scale} times too small, the hot machines' other work is that much less. */
    HotLoad(World world, double scale) {
        this.scale = scale;
        this.world = world;
        random = world.random();
        int kernels = world.kernelIds().size();
        perRegion = kernels / REGIONS;
        partners = new int[kernels][REGIONS * PARTNERS_PER_REGION];
        for (int[] slots : partners) {
            for (int slot = 0; slot < slots.length; slot++) {
                slots[slot] = anyIn(slot / PARTNERS_PER_REGION);
            }
        }
        for (int region = 0; region < REGIONS; region++) {
            int home = region * perRegion + perRegion / 2;
            Client client = world.clientProcess(
                            "timer-" + region, world.leaderOf(home).host().region(), options -> options.onKernel(home))
                    .client();
            clients.add(client);
            branchesByClient.add(IntStream.range(0, kernels)
                    .mapToObj(kernel -> client.getOrCreate(
                            "branch-" + kernel,
                            Branch.class,
                            Blueprint.of(BranchVat.class, kernel).onKernel(kernel)))
                    .toList()
                    .stream()
                    .map(client::await)
                    .toList());
        }
        List<Branch> branches = branchesByClient.getFirst();
        askEach(kernel -> branches.get(kernel)
                .meet(
                        branches.getFirst(),
                        IntStream.of(partners[kernel]).mapToObj(branches::get).toList()));
        branchesByClient.forEach(known -> known.forEach(Branch::greet));
        world.settle();
    }

    /** The load grows over a few seconds, as a day's does. */
    void start() {
        List<Branch> branches = branchesByClient.getFirst();
        for (int step = 0; step < RAMP_SECONDS; step++) {
            for (int kernel = step; kernel < branches.size(); kernel += RAMP_SECONDS) {
                double share = sharesHotMachine(kernel) ? 1 / scale : 1;
                branches.get(kernel).start(share * HOT_CALLS_PER_SECOND, OTHER_CALLS_PER_SECOND / scale);
            }
            world.run(Duration.ofSeconds(1));
        }
        sample();
    }

    /** Stops the load, waits for every answer, and returns how many were wrong. */
    long finish() {
        isStopped = true;
        List<Branch> branches = branchesByClient.getFirst();
        List<Branch.Books> books = askEach(kernel -> branches.get(kernel).stop());
        while (books.stream().anyMatch(each -> each.open() > 0)) {
            world.settle();
            books = askEach(kernel -> branches.get(kernel).stop());
        }
        world.settle();
        return wrong
                + books.stream().mapToLong(Branch.Books::wrong).sum()
                + samples.stream().filter(each -> each.nanos == Long.MAX_VALUE).count();
    }

    private <T> List<T> askEach(IntFunction<Promise<T>> question) {
        List<Promise<T>> answers =
                IntStream.range(0, partners.length).mapToObj(question).toList();
        return answers.stream().map(answer -> clients.getFirst().await(answer)).toList();
    }

    private void sample() {
        if (!isStopped) {
            world.after(SAMPLE_GAP, this::sample);
            for (int region = 0; region < REGIONS; region++) {
                Branch asker = branchesByClient.get(region).get(anyIn(region));
                time(region, false, asker.askHot(), 0);
                sendChain(region);
            }
        }
    }

    /** Each hop crosses between the two regions that the client is not in. */
    private void sendChain(int home) {
        int kernel = partners[clients.get(home).kernel()][slotInto((home + 1) % REGIONS)];
        Branch first = branchesByClient.get(home).get(kernel);
        int[] slots = new int[HOPS - 1];
        for (int hop = 0; hop < slots.length; hop++) {
            slots[hop] = slotInto((home + 2 - hop % 2) % REGIONS);
            kernel = partners[kernel][slots[hop]];
        }
        Client client = clients.get(home);
        Promise<Integer> end = client.together(() -> {
            Branch at = first;
            for (int slot : slots) {
                at = at.partner(slot);
            }
            return at.number();
        });
        time(home, true, end, kernel);
    }

    private void time(int region, boolean isChain, Promise<Integer> answer, int expected) {
        Sample sample = new Sample(isChain, world.nowNanos());
        samples.add(sample);
        var _ = clients.get(region).future(answer).whenComplete((number, failure) -> {
            sample.nanos = world.nowNanos() - sample.startNanos;
            wrong += failure == null && number == expected ? 0 : 1;
        });
    }

    private int slotInto(int region) {
        return region * PARTNERS_PER_REGION + random.nextInt(PARTNERS_PER_REGION);
    }

    /** Any kernel of a region that keeps away from the hot machines. */
    private int anyIn(int region) {
        int kernel = region * perRegion + random.nextInt(perRegion);
        return sharesHotMachine(kernel) ? anyIn(region) : kernel;
    }

    /** A kernel's replicas are on its own node and the next two of its region. */
    private boolean sharesHotMachine(int kernel) {
        return kernel < perRegion && (kernel + 2) % perRegion < 5;
    }
}
