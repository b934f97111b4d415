package dev.vatline.simulator.random;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.charter.Amendment;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Seat;
import dev.vatline.platform.wire.Retiree;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Retires random kernels of a run, into any region, and reopens some. A later one may be the heir of an earlier one. */
final class RetiringOperator {
    private static final int MOST_KERNELS = 3;
    private static final int EMPTYING_ROUNDS = 5;
    private static final int MOST_ROUNDS = 30;
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private final World world;
    private final AdminClient admin;
    private final SplittableRandom dice;
    private final List<CompletableFuture<?>> unanswered = new ArrayList<>();

    RetiringOperator(World world, AdminClient admin, long seed) {
        this.world = world;
        this.admin = admin;
        dice = new SplittableRandom(seed * 53);
    }

    /**
     * The requests are spread over about the span.
     *
     * @param losesRegions whether any region but the east may be lost, so that the east's clients must stay there
     * @param losesPairs whether any kernel but the first may be lost, so that the {@link Outsider#REGISTRAR} must stay there
     */
    void start(long spanMillis, boolean losesRegions, boolean losesPairs) {
        List<Seat> staying = new ArrayList<>(world.map().liveKernels());
        long atMillis = 0;
        for (int count = dice.nextInt(1, MOST_KERNELS + 1); count > 0 && staying.size() > 1; count--) {
            Seat seat = staying.remove(dice.nextInt(staying.size()));
            String region = staying.get(dice.nextInt(staying.size())).region();
            atMillis += dice.nextLong(spanMillis / 2 + 1);
            if (losesPairs && seat.kernel() == 0) {
                continue;
            }
            List<Integer> kernel = List.of(seat.kernel());
            askAt(atMillis, new Amendment.Retire(kernel, losesRegions && !region.equals("east") ? "" : region));
            if (dice.nextInt(3) == 0) {
                askAt(atMillis + dice.nextLong(spanMillis + 1), new Amendment.Keep(kernel));
            }
        }
    }

    private void askAt(long millis, Amendment amendment) {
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

    /** A vat whose birth kernel is lost cannot move, so its kernel is kept. */
    void finishAfterLoss() {
        awaitAnswers();
        for (int round = 0; round < MOST_ROUNDS; round++) {
            ClusterMap map = world.map();
            List<Integer> unfinished =
                    map.replaced().keySet().stream().filter(map::isBeingRetired).toList();
            if (unfinished.isEmpty()) {
                return;
            }
            for (int kernel : unfinished) {
                if (map.replaced().get(kernel) instanceof Retiree retiree
                        && !retiree.isClosed()
                        && round >= EMPTYING_ROUNDS) {
                    world.await(
                            admin.ask(new AdminRequest.Amend(new Amendment.Keep(List.of(retiree.kernel()))), PATIENCE));
                }
            }
            world.run(Duration.ofSeconds(2));
        }
        throw world.failure("kernels were never retired: " + world.map().replaced());
    }
}
