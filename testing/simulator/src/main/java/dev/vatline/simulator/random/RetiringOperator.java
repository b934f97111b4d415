package dev.vatline.simulator.random;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Retires random kernels of a run, into any region, and reopens some. A later one may be the heir of an earlier one. */
final class RetiringOperator {
    private static final int MOST_KERNELS = 3;
    private static final int MOST_ROUNDS = 30;
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private record Request(long atMillis, int kernel, MetadataChange amendment) {}

    private final World world;
    private final AdminClient admin;
    private final List<CompletableFuture<?>> unanswered = new ArrayList<>();

    RetiringOperator(World world, AdminClient admin) {
        this.world = world;
        this.admin = admin;
    }

    /** A kernel that a run neither loses nor retires. A {@link DoomedPair} spares the nodes of the first. */
    static int shelter(ClusterMap map, Setting setting) {
        if (!setting.losesPairs() || !setting.retiresKernels()) {
            return 0;
        }
        Set<Integer> spared = Set.copyOf(map.kernel(0).holders());
        List<Request> requests = plan(map, setting);
        return map.liveKernels().stream()
                .filter(seat -> spared.containsAll(seat.holders()))
                .map(ReplicaSet::kernel)
                .filter(kernel -> requests.stream().noneMatch(request -> request.kernel == kernel))
                .findFirst()
                .orElse(0);
    }

    void start(Setting setting, int shelter) {
        for (Request request : plan(world.map(), setting)) {
            // The plan names the shelter only if it would retire every kernel that is safe.
            if (!setting.losesPairs() || request.kernel != shelter) {
                askAt(request.atMillis, request.amendment);
            }
        }
    }

    /** The requests are spread over about the programs' span. Where regions are lost, the east's clients must stay there. */
    private static List<Request> plan(ClusterMap map, Setting setting) {
        SplittableRandom dice = new SplittableRandom(setting.seed() * 53);
        long spanMillis = setting.temperament().spanMillis();
        boolean losesRegions = setting.chores().contains(Chore.ABANDON);
        List<Request> requests = new ArrayList<>();
        List<ReplicaSet> staying = new ArrayList<>(map.liveKernels());
        long atMillis = 0;
        for (int count = dice.nextInt(1, MOST_KERNELS + 1); count > 0 && staying.size() > 1; count--) {
            int kernel = staying.remove(dice.nextInt(staying.size())).kernel();
            String region = staying.get(dice.nextInt(staying.size())).region();
            atMillis += dice.nextLong(spanMillis / 2 + 1);
            String into = losesRegions && !region.equals("east") ? "" : region;
            requests.add(new Request(atMillis, kernel, new MetadataChange.Retire(List.of(kernel), into)));
            if (dice.nextInt(3) == 0) {
                long keptMillis = atMillis + dice.nextLong(spanMillis + 1);
                requests.add(new Request(keptMillis, kernel, new MetadataChange.Keep(List.of(kernel))));
            }
        }
        return requests;
    }

    private void askAt(long millis, MetadataChange amendment) {
        CompletableFuture<AdminReply> answer = new CompletableFuture<>();
        unanswered.add(answer);
        world.after(Duration.ofMillis(millis), () -> {
            world.trace().note("the operator asks for " + amendment);
            var _ = admin.ask(new AdminRequest.Amend(amendment), PATIENCE).thenAccept(answer::complete);
        });
    }

    /** A request is rightly refused if the kernel has been abandoned, or no other would be left in the region. */
    void awaitAnswers() {
        unanswered.forEach(world::await);
    }

    /** Every retirement must end, also if a lost kernel made some of the vats. */
    void finishAfterLoss() {
        awaitAnswers();
        for (int round = 0; round < MOST_ROUNDS; round++) {
            ClusterMap map = world.map();
            List<Integer> unfinished =
                    map.replaced().keySet().stream().filter(map::isBeingRetired).toList();
            if (unfinished.isEmpty()) {
                return;
            }
            NewFolders.accept(world, admin, world.await(admin.ask(new AdminRequest.Status())));
            world.run(Duration.ofSeconds(2));
        }
        throw world.failure("kernels were never retired: " + world.map().replaced());
    }
}
