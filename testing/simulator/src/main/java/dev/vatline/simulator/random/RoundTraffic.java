package dev.vatline.simulator.random;

import dev.vatline.api.Failure;
import dev.vatline.client.Client;
import dev.vatline.simulator.Rounds;
import dev.vatline.simulator.World;
import dev.vatline.simulator.versioned.Teller;
import dev.vatline.values.directory.RoundProgress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Rounds over the vats of {@link VersionTraffic}, each of which is opened again and again, and taken on by several requests at once. */
final class RoundTraffic {
    /** The prefix of each round's vats, by its name. */
    private static final Map<String, String> ROUNDS = new TreeMap<>(Map.of("all", "teller/", "some", "teller/b"));

    private static final String MIGRATING = "migrating";
    private static final List<String> NAMES = List.of("all", "some", MIGRATING);
    private static final int MOST_LOOKS = 1000;

    private final World world;
    private final Client client;
    private final SplittableRandom dice;

    RoundTraffic(World world, Client client, SplittableRandom dice) {
        this.world = world;
        this.client = client;
        this.dice = dice;
    }

    CompletableFuture<?> act() {
        String name = NAMES.get(dice.nextInt(NAMES.size()));
        return open(name).thenCompose(_ -> advance(name).runAfterBoth(advance(name), () -> {}));
    }

    /** Every round must end, or be said to be lost. Either way, no vat has it twice. */
    void finishAfterLosses(List<Teller> survivors) {
        for (String name : NAMES) {
            try {
                var _ = finish(name);
            } catch (CompletionException refused) {
                if (!(refused.getCause() instanceof Failure failure
                        && failure.type().equals("RoundLost"))) {
                    throw refused;
                }
            }
        }
        for (Teller vat : survivors) {
            List<String> got = client.await(vat.marks());
            if (got.stream().distinct().count() < got.size()) {
                throw world.failure("a round did not reach each vat once at most: one has " + got);
            }
        }
    }

    /** Comes once the world has healed. */
    void finish(List<String> vats) {
        ROUNDS.keySet().forEach(this::finish);
        if (finish(MIGRATING).succeeded() != vats.size()) {
            throw world.failure("a round that migrates did not reach each vat once");
        }
        for (String vat : vats) {
            List<String> due = ROUNDS.keySet().stream()
                    .filter(name -> vat.startsWith(ROUNDS.get(name)))
                    .toList();
            List<String> got = client.await(client.lookup(vat, Teller.class).marks());
            if (!got.stream().sorted().toList().equals(due)) {
                throw world.failure("a round did not reach each vat once: " + vat + " has " + got + ", not " + due);
            }
        }
    }

    private RoundProgress finish(String name) {
        world.await(open(name));
        for (int look = 0; look < MOST_LOOKS; look++) {
            RoundProgress progress = world.await(advance(name));
            if (progress.isFinished()) {
                return progress;
            }
            world.run(Duration.ofSeconds(1));
        }
        throw world.failure("the round " + name + " never ended");
    }

    private CompletableFuture<?> open(String name) {
        return client.future(client.frontDesk()
                .openRound(
                        name.equals(MIGRATING)
                                ? Rounds.migrating(name, "teller/*")
                                : Rounds.calling(client, name, ROUNDS.get(name) + "*", "mark", name)));
    }

    private CompletableFuture<RoundProgress> advance(String name) {
        return client.future(client.frontDesk().advanceRound(name, 1 + dice.nextInt(2)));
    }
}
