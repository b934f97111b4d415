package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.programs.ShopJars;
import dev.vatline.simulator.programs.Till;
import dev.vatline.values.directory.FrontDesk.Intent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests about a name whose shard has been abandoned, before the last repair has given that shard to its heir. */
class WaitingForAnHeirTest {
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    private final Site site = Site.small();
    private final World world = site.world;
    private final Client client = site.client;
    private final String name = site.nameInShard(2);
    private final List<Promise<Long>> counts = new ArrayList<>();

    @Test
    void callsByNameToASurvivorWaitAndRunInOrderWithThoseAfterTheRepairs() {
        client.await(Traffic.create(client, name, 1));
        site.loseTheSouth();
        world.run(A_WHILE);
        for (int call = 0; call < 1000; call++) {
            count();
        }
        world.run(A_WHILE);
        assertThat(counts).noneMatch(Promise::isSettled);
        for (int millis = 0; millis < 8000; millis += 10) {
            world.after(Duration.ofMillis(millis), this::count);
        }

        site.repair();
        world.run(A_WHILE.multipliedBy(2));

        assertThat(counts.stream().map(site::failureOf)).hasSize(1800).containsOnly("");
        world.settle();
        site.tools.assertFinished(false);
    }

    @Test
    void theNameOfALostVatIsFreeForTheRequestsThatWaited() {
        site.book(name, 2);
        site.loseTheSouth();
        world.run(A_WHILE);
        Book lost = client.lookup(name, Book.class);
        var _ = client.create(name, Book.class, Blueprint.of(Site.Ledger.class).onKernel(1));
        Promise<List<String>> written = client.lookup(name, Book.class).write("new");
        world.run(A_WHILE);
        site.restart(0);

        site.repair();

        assertThat(site.failureOf(Promise.of(lost))).isEqualTo("NoSuchVat");
        assertThat(client.await(written)).containsExactly("new");
    }

    @Test
    void aRestartedClientTakesUpItsSurvivingSessionBeforeTheRepairs() {
        var process = world.clientProcess(
                "teller", "east", options -> options.named(name).onKernel(0));
        process.client().await(Traffic.create(process.client(), site.nameInShard(0), 0));
        process.crash();
        site.loseTheSouth();
        world.run(A_WHILE);

        Client again = world.clientProcess("teller-again", "east", options -> options.named(name))
                .client();

        assertThat(again.await(
                        again.lookup(site.nameInShard(0), Traffic.Tally.class).count(1)))
                .isOne();
    }

    /** Only kernel 0 has fetched the program. Kernel 1 asks for it either before the map has given up its shard, or after. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCreationWaitsForItsProgramsShard(boolean isOrderedFirst) {
        Blueprint shop = Blueprint.of("Shop").fromProgram(name);
        client.await(client.frontDesk().deploy(name, ShopJars.FIRST, Intent.DEPLOY, Optional.empty()));
        client.await(client.create(site.nameInShard(0), Till.class, shop.onKernel(0)));

        Promise<String> version = createAroundTheLoss(shop, isOrderedFirst);

        assertThat(client.await(version)).startsWith("first");
        world.settle();
        site.tools.assertFinished(false);
    }

    @Test
    void aCreationThatWaitedFailsIfNoSurvivorHasItsProgram() {
        client.await(client.frontDesk().deploy(name, ShopJars.FIRST, Intent.DEPLOY, Optional.empty()));

        Promise<String> version = createAroundTheLoss(Blueprint.of("Shop").fromProgram(name), false);

        assertThat(site.failureOf(version)).isEqualTo("NoSuchProgram");
    }

    private Promise<String> createAroundTheLoss(Blueprint shop, boolean isOrderedFirst) {
        world.isolate("south");
        if (!isOrderedFirst) {
            site.loseTheSouth();
            world.run(A_WHILE);
        }
        Promise<String> version =
                client.create(site.nameInShard(1), Till.class, shop.onKernel(1)).version();
        world.run(A_WHILE);
        if (isOrderedFirst) {
            site.loseTheSouth();
        }
        site.repair();
        return version;
    }

    private void count() {
        counts.add(client.lookup(name, Traffic.Tally.class).count(counts.size() + 1));
    }
}
