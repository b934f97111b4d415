package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;

/** A replicated cluster with a {@link Desk} in each region, and a client in the east. Its tables must end empty. */
abstract class Offices {
    final World world = World.plan()
            .delays(Duration.ZERO, Duration.ofMillis(40))
            .instantDisks()
            .start();
    final Client client = world.client("east");
    final Desk east = open("east");
    final Desk west = open("west");
    final Desk south = open("south");

    @AfterEach
    final void tablesEndEmpty() {
        world.heal();
        world.assertTablesEmpty();
    }

    /** All that the kernels remember after this, they have read from their disks. */
    final void blackout() {
        world.settle();
        world.losePower();
        world.heal();
        world.settle();
    }

    final Failure failureOf(Promise<?> promise) {
        return catchThrowableOfType(Failure.class, () -> client.await(promise));
    }

    private Desk open(String region) {
        return client.await(
                client.create(region, Desk.class, Blueprint.of(Clerk.class).inRegion(region)));
    }
}
