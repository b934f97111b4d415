package dev.vatline.simulator.random;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.metadata.Quota;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Makes, moves and ends vats under a few names, again and again, and then checks that names and vats still agree. */
final class Landlord {
    interface Tenant extends Remote {
        Promise<Void> knock();

        /** Returns how many boxes it then has. */
        Promise<Integer> hoard();
    }

    static final class Lodger extends Durable<Void> implements Tenant {
        private final Table<Integer, byte[]> cellar = table();
        private int boxes;

        @Override
        public Promise<Integer> hoard() {
            cellar.put(boxes, new byte[BOX_BYTES]);
            return Promise.of(++boxes);
        }

        @Override
        public Promise<Void> knock() {
            return Promise.done();
        }
    }

    private static final String PREFIX = "tenant-";
    private static final int NAMES = 4;
    private static final int BOX_BYTES = 33_000;
    static final Quota ONE_BOX = new Quota(PREFIX + "*", 64 << 10);
    private static final int LONGEST_REST_MILLIS = 400;

    private final World world;
    private final Client client;
    private final SplittableRandom dice;
    private final List<CompletableFuture<Void>> unfinished = new ArrayList<>();

    /** For each name whose vat was confirmed and has not been asked to end, every kernel that it was sent to. */
    private final Map<String, Set<Integer>> confirmed = new HashMap<>();

    private boolean isFinishing;
    private int mostBoxes;

    Landlord(World world, Client client, long seed) {
        this.world = world;
        this.client = client;
        dice = new SplittableRandom(seed * 59);
        client.kernel();
    }

    void start() {
        for (int name = 0; name < NAMES; name++) {
            unfinished.add(new CompletableFuture<>());
            actSoon(PREFIX + name, unfinished.getLast());
        }
    }

    void stop() {
        isFinishing = true;
        unfinished.forEach(world::await);
        client.close();
    }

    /** Comes after the last repair. Each vat must have a name that reaches it and ends it. */
    void check() {
        world.settle();
        if (mostBoxes > 1) {
            throw world.failure("a tenant had " + mostBoxes + " boxes, and its quota has room for one");
        }
        try (Client checker = world.client("east")) {
            List<String> names = checker.await(checker.list(PREFIX, "", 100)).stream()
                    .map(Directory.Entry::name)
                    .toList();
            if (names.size() != tenants().size()) {
                throw world.failure("the directory has " + names + ", and the kernels have " + tenants());
            }
            confirmed.forEach((name, kernels) -> {
                if (!names.contains(name) && kernels.stream().noneMatch(world.map()::isAbandoned)) {
                    throw world.failure(name + " has gone, though it was only ever in " + kernels);
                }
            });
            for (String name : names) {
                checker.await(checker.lookup(name, Tenant.class).knock());
                checker.await(checker.end(name));
            }
        }
        world.settle();
        if (!tenants().isEmpty()) {
            throw world.failure(tenants() + " outlived their names");
        }
    }

    private void actSoon(String name, CompletableFuture<Void> done) {
        world.after(Duration.ofMillis(dice.nextInt(LONGEST_REST_MILLIS)), () -> {
            if (isFinishing || client.ended().isDone()) {
                done.complete(null);
            } else {
                var _ = act(name).whenComplete((result, failure) -> {
                    world.trace().note("for " + name + " the landlord gets " + (failure == null ? result : failure));
                    actSoon(name, done);
                });
            }
        });
    }

    private CompletableFuture<?> act(String name) {
        List<Integer> kernels = world.kernelIds();
        int kernel = kernels.get(dice.nextInt(kernels.size()));
        int choice = dice.nextInt(4);
        world.trace()
                .note("the landlord %s %s"
                        .formatted(
                                choice == 0
                                        ? "ends"
                                        : choice == 1 ? "makes in kernel " + kernel : "moves to kernel " + kernel,
                                name));
        if (choice == 0) {
            confirmed.remove(name);
            return client.future(client.end(name));
        }
        if (choice == 1) {
            Tenant made =
                    client.create(name, Tenant.class, Blueprint.of(Lodger.class).onKernel(kernel));
            for (int box = 0; box < 2; box++) {
                var _ = client.future(made.hoard()).thenAccept(boxes -> mostBoxes = Math.max(mostBoxes, boxes));
            }
            return client.future(Promise.of(made)).thenRun(() -> confirmed.put(name, new HashSet<>(Set.of(kernel))));
        }
        confirmed.getOrDefault(name, new HashSet<>()).add(kernel);
        return client.future(client.frontDesk().move(Move.to(name, kernel, Move.Authority.FORCED)));
    }

    private List<String> tenants() {
        // A leader may have begun a handover during the checker's own calls.
        world.settle();
        List<String> names = new ArrayList<>();
        for (int kernel : world.kernelIds()) {
            for (Fact fact : world.kernel(kernel)
                    .examine(Query.of(Range.all(Space.VATS)))
                    .facts()) {
                if (fact instanceof Fact.Hosted vat && vat.name().startsWith(PREFIX)) {
                    names.add(vat.name() + " in " + kernel);
                }
            }
        }
        return names;
    }
}
