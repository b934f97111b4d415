package dev.vatline.simulator.random;

import dev.vatline.api.Failure;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * What an {@link Operator} gives each {@link Traffic}.
 *
 * @param raised completes once the cluster has its newest version in every kernel
 */
record Scene(
        World world,
        Setting setting,
        UnaryOperator<ClientOptions> options,
        Function<MetadataChange, CompletableFuture<Void>> amend,
        Supplier<CompletableFuture<Void>> raised) {
    /** In a region that no run loses. */
    SimulatedClient nearClient(String name) {
        return world.clientProcess(name, "east", options);
    }

    /** It may be lost with its region. */
    SimulatedClient farClient(String name) {
        return world.clientProcess(name, setting.regionNames().getLast(), options);
    }

    /** Acts come in bursts, so that one's calls are often still on their way at the next. */
    void soon(SplittableRandom dice, int mostMillis, Runnable act) {
        int millis = dice.nextBoolean() ? dice.nextInt(3) : dice.nextInt(mostMillis) * setting.trafficStretch();
        world.after(Duration.ofMillis(millis), act);
    }

    /** A client that a loss or a cut has ended cannot save its last sends. */
    void close(Client client) {
        try {
            client.close();
        } catch (Failure unsaved) {
            if (!Excuses.of(setting).areAny()) {
                throw unsaved;
            }
        }
    }

    Inspector inspector(String name) {
        return new Inspector(world, name, options, setting.chores().contains(Chore.ABANDON));
    }
}
