package dev.vatline.simulator.random;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.TokenKey;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A holder with a rate has two vats call a service, some calls with deadlines, while all three move. The service has no worker until the
 * world has healed. By then each deadline must have ended its call unattempted, and the vats must take turns with the rest.
 */
final class SharingTraffic implements Traffic {
    private static final List<String> VATS = List.of("batching", "patient");
    private static final String HOLDER = "rated";
    private static final int RATE = 10;
    private static final int BATCH_CALLS = 16;
    private static final int LATER_CALLS = 4;
    private static final int MOST_DEADLINE_MILLIS = 2_000;
    private static final Duration LEAST_RATED = Duration.ofMillis(1_500);
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private record Order(int number, boolean hasDeadline, Promise<String> outcome) {}

    private final Scene scene;
    private final World world;
    private final SplittableRandom dice;
    private final List<Integer> kernels;
    private final Client admin;
    private final Client rated;
    private final List<Sharer> vats;
    private final List<Order> orders = new ArrayList<>();
    private final List<Integer> attempts = new ArrayList<>();
    private CompletableFuture<?> isRated = CompletableFuture.completedFuture(null);
    private boolean isFinishing;

    SharingTraffic(Scene scene) {
        this.scene = scene;
        world = scene.world();
        dice = new SplittableRandom(scene.setting().seed() * 131);
        kernels = world.kernelIds();
        String secret = TokenKey.PREFIX + HOLDER;
        world.await(scene.amend()
                .apply(new MetadataChange.Issue(
                        new Token(HOLDER, Tokens.digest(secret), new Grant(HOLDER, false, Grant.ALL)))));
        if (!scene.setting().chores().contains(Chore.RAISE)) {
            world.await(setRate());
        }
        world.createService(Sharer.SERVICE, ServicePolicy.DEFAULT.withConcurrency(1));
        admin = scene.nearClient("sharing").client();
        VATS.forEach(name -> admin.await(admin.create(name, Sharer.class, Blueprint.of(Sharer.Vat.class))));
        rated = world.clientProcess(
                        HOLDER, "east", given -> scene.options().apply(given).withToken(secret))
                .client();
        vats = VATS.stream()
                .map(name -> rated.await(rated.lookup(name, Sharer.class)))
                .toList();
    }

    /** Rates and deadlines need the raise. */
    @Override
    public void start() {
        if (scene.setting().chores().contains(Chore.RAISE)) {
            isRated = scene.raised().get().thenCompose(_ -> setRate());
        }
        var _ = isRated.thenRun(() -> actSoon(BATCH_CALLS));
    }

    private CompletableFuture<Void> setRate() {
        return scene.amend().apply(new MetadataChange.Rate(HOLDER, Optional.of(RATE)));
    }

    @Override
    public void finish() {
        world.await(isRated);
        isFinishing = true;
        try (Inspector inspector = scene.inspector("share")) {
            if (Excuses.of(scene.setting()).areAny()) {
                checkAfterLosses(inspector);
            } else {
                checkShares(inspector);
            }
            scene.close(rated);
            endAll(inspector);
        }
        scene.close(admin);
    }

    @Override
    public void finishIn(Inspector restored) {
        restored.newClient().serve(Sharer.SERVICE, Sharer.Outside.class, _ -> Promise.done());
        restored.drain(Sharer.SERVICE);
        endAll(restored);
    }

    private static void endAll(Inspector inspector) {
        inspector.end(VATS);
        inspector.end(List.of(Sharer.SERVICE));
    }

    /** A deadline must still end its call with no worker's help, and a call that is said not to have run has no attempt. */
    private void checkAfterLosses(Inspector inspector) {
        inspector.demand(
                () -> orders.stream().allMatch(order -> !order.hasDeadline || order.outcome.isSettled()),
                "a call with a deadline never ended");
        if (inspector.has(Sharer.SERVICE)) {
            serve(inspector.newClient());
            inspector.drain(Sharer.SERVICE);
        }
        inspector.demand(
                () -> orders.stream().allMatch(order -> order.outcome.isSettled()),
                "a call to a shared service never ended");
        for (Order order : orders) {
            String outcome = order.outcome.failure().isPresent() ? "" : order.outcome.get();
            require(
                    attempts.contains(order.number) ? !outcome.startsWith("NOT_RUN") : !outcome.equals(Sharer.DONE),
                    "call " + order.number + " ended with " + outcome + ", and the attempts were " + attempts);
        }
    }

    private void serve(Client worker) {
        worker.serve(Sharer.SERVICE, Sharer.Outside.class, number -> {
            attempts.add(number);
            return Promise.done();
        });
    }

    private void checkShares(Inspector inspector) {
        while (orders.stream().filter(order -> !order.hasDeadline).count() < BATCH_CALLS) {
            order(vats.getFirst(), false);
        }
        order(vats.getFirst(), true);
        checkRateAndOrder();
        int firstLater = orders.size();
        IntStream.range(0, LATER_CALLS).forEach(_ -> order(vats.getLast(), false));
        rated.await(vats.getLast().orders(), PATIENCE);
        awaitOutcomes(true, "NOT_RUN ServiceGaveUp");
        world.run(Duration.ofMillis(MOST_DEADLINE_MILLIS));
        // Calls take turns only once they have reached the service, and a turn may stall a kernel on their way for
        // seconds.
        long due = orders.stream().filter(order -> !order.hasDeadline).count();
        inspector.demand(() -> inspector.waitingAt(Sharer.SERVICE) >= due, "a call never reached a shared service");

        serve(admin);
        awaitOutcomes(false, Sharer.DONE);

        require(
                attempts.stream().noneMatch(number -> orders.get(number).hasDeadline),
                "a call was attempted after it had been called not run");
        require(
                attempts.stream()
                                .distinct()
                                .limit(3 * LATER_CALLS)
                                .filter(number -> number >= firstLater)
                                .count()
                        == LATER_CALLS,
                "a vat's calls waited for another's batch: " + attempts);
    }

    /** A second's worth goes at once, so three seconds' worth takes about two. */
    private void checkRateAndOrder() {
        List<Integer> sent = orders.stream().map(Order::number).toList();
        List<Integer> taken = rated.await(vats.getFirst().orders(), PATIENCE);
        require(taken.equals(sent), "a rate changed a holder's calls to " + taken);
        // Each node counts for itself, so a session whose kernel changes its leader gets a second burst.
        long tookNanos;
        int term;
        do {
            term = termOfRatedSession();
            long startNanos = world.nowNanos();
            IntStream.range(0, 3 * RATE)
                    .mapToObj(_ -> vats.getFirst().orders())
                    .toList()
                    .forEach(answer -> rated.await(answer, PATIENCE));
            tookNanos = world.nowNanos() - startNanos;
        } while (tookNanos <= LEAST_RATED.toNanos() && term != termOfRatedSession());
        require(tookNanos > LEAST_RATED.toNanos(), "a holder passed its rate");
    }

    private int termOfRatedSession() {
        int kernel = rated.kernel();
        return world.nodes().stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> replica.group() == kernel && replica.isServing())
                .mapToInt(ReplicaReport::term)
                .max()
                .orElse(0);
    }

    private void awaitOutcomes(boolean haveDeadlines, String expected) {
        for (Order order : orders) {
            if (order.hasDeadline == haveDeadlines) {
                require(world.runUntil(order.outcome::isSettled, PATIENCE), "call " + order.number + " never ended");
                require(
                        order.outcome.succeeded() && order.outcome.get().equals(expected),
                        "call " + order.number + " ended with " + order.outcome);
            }
        }
    }

    private void actSoon(int left) {
        world.after(Duration.ofMillis(dice.nextInt(200) * (long) scene.setting().trafficStretch()), () -> {
            if (isFinishing
                    || left == 0
                    || admin.ended().isDone()
                    || rated.ended().isDone()) {
                return;
            }
            order(vats.getFirst(), false);
            order(vats.getFirst(), true);
            if (dice.nextInt(4) == 0) {
                String name = dice.nextBoolean() ? Sharer.SERVICE : VATS.get(dice.nextInt(VATS.size()));
                int kernel = kernels.get(dice.nextInt(kernels.size()));
                var _ = admin.future(admin.frontDesk().move(Move.to(name, kernel, Move.Authority.FORCED)));
            }
            actSoon(left - 1);
        });
    }

    private void order(Sharer vat, boolean hasDeadline) {
        int number = orders.size();
        Promise<String> outcome =
                hasDeadline ? vat.callWithin(number, dice.nextInt(MOST_DEADLINE_MILLIS)) : vat.call(number);
        orders.add(new Order(number, hasDeadline, outcome));
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw world.failure("a shared service broke its promise: " + otherwise);
        }
    }
}
