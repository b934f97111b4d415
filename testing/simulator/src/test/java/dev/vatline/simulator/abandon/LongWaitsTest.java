package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.kernel.Settings;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import dev.vatline.simulator.programs.ShopJars;
import dev.vatline.simulator.programs.Till;
import dev.vatline.values.Packed;
import dev.vatline.values.directory.FrontDesk.Intent;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost shard's request still waits in a survivor when the repairs have ended. */
class LongWaitsTest {
    private static final Duration KEY_LIFETIME = Duration.ofMinutes(1);

    @Test
    void anOrderThatWaitedForItsProgramLeavesNoVatWithoutAName() {
        Site site = new Site(World.plan()
                .nodesPerRegion(1)
                .replicas(1)
                .loadTime(Duration.ofSeconds(40))
                .start());
        String program = site.nameInShard(0);
        String name = site.nameInShard(2);
        Blueprint shop = Blueprint.of("Shop").fromProgram(program).onKernel(1);
        site.client.await(site.client.frontDesk().deploy(program, ShopJars.FIRST, Intent.DEPLOY, Optional.empty()));
        List<Till> orders = List.of(
                site.client.create(name, Till.class, shop), site.client.create(site.nameInShard(1), Till.class, shop));
        site.world.run(Duration.ofSeconds(1));

        site.abandonTheSouth();
        site.world.settle();

        assertThat(orders.stream().map(Promise::of).map(site::failureOf)).containsExactly("Abandoned", "");
        assertThat(site.world.census().vats()).isOne();
        site.client.await(site.client.create(name, Till.class, shop));
    }

    @Test
    void aLostKeyIsRefusedForAsLongAsItsCallWaits() {
        Site site = withShortKeys();
        String name = site.nameInShard(0);
        Book book = site.book(name, 0);
        // The messages are ["whenOpen"] and ["write", "paid"].
        List<Packed> chain = List.of(message("81687768656e4f70656e"), message("826577726974656470616964"));
        site.client.await(site.client.frontDesk().callOnce(site.nameInShard(2), "same", name, chain));
        site.world.settle();
        site.abandonTheSouth();
        site.world.run(KEY_LIFETIME.multipliedBy(2));

        site.failureOf(site.client.frontDesk().callOnce(site.nameInShard(2), "same", name, chain));
        site.world.settle();
        book.open();
        book.open();
        site.world.settle();

        assertThat(site.client.await(book.write("last"))).containsExactly("paid", "last");
    }

    @Test
    void theRefusalsEndALifetimeAfterACommandHasFoundThatNothingWaits() {
        Site site = withShortKeys();
        String name = site.nameInShard(0);
        Book book = site.book(name, 0);
        List<Packed> whenOpen = List.of(message("81687768656e4f70656e"));
        Supplier<Promise<?>> call = () -> site.client.frontDesk().callOnce(site.nameInShard(2), "same", name, whenOpen);
        site.client.await(call.get());
        site.world.settle();
        assertThat(site.abandonTheSouth().notes()).anyMatch(note -> note.contains("KeyLost"));
        site.world.run(KEY_LIFETIME.multipliedBy(2));
        assertThat(site.failureOf(call.get())).isEqualTo("KeyLost");
        book.open();
        site.world.settle();

        assertThat(site.repair().notes()).isEmpty();

        assertThat(site.failureOf(call.get())).isEqualTo("KeyLost");
        site.world.run(KEY_LIFETIME.plusSeconds(1));
        assertThat(site.failureOf(call.get())).isEmpty();
    }

    @Test
    void aLostSessionsNameIsRefusedWhileItsCallWaitsUnlessAnOperatorForgetsIt() {
        Site site = withShortKeys();
        String name = site.nameInShard(0);
        site.book(name, 0);
        Client payer = site.world
                .clientProcess(
                        "payer", "south", options -> options.named("payer").onKernel(2))
                .client();
        var _ = payer.await(payer.lookup(name, Book.class)).whenOpen().write("paid");
        site.world.settle();
        site.abandonTheSouth();
        site.world.run(KEY_LIFETIME.multipliedBy(2));

        Client early = site.world
                .clientProcess("early", "east", options -> options.named("payer"))
                .client();
        assertThat(site.failureOf(early.list("", "", 1))).isEqualTo("KeyLost");

        site.client.await(site.client.frontDesk().forgetLostKeys());
        site.repair();
        Client late = site.world
                .clientProcess("late", "east", options -> options.named("payer"))
                .client();
        assertThat(site.failureOf(late.list("", "", 1))).isEmpty();
    }

    /** The name is in the shard of a survivor, or in the lost one. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aLostSessionsNameIsRefusedWhileThePromiseThatItsCallReturnedIsUndecided(int shard) {
        Site site = withShortKeys();
        String name = site.nameInShard(0);
        String session = site.nameInShard(shard);
        Book book = site.book(name, 0);
        Client payer = site.world
                .clientProcess(
                        "payer", "south", options -> options.named(session).onKernel(2))
                .client();
        Book found = payer.await(payer.lookup(name, Book.class));
        var _ = payer.once("order", () -> Promise.of(found.whenOpen()));
        site.world.settle();
        assertThat(site.abandonTheSouth().notes()).anyMatch(note -> note.contains("KeyLost"));
        site.world.run(KEY_LIFETIME.multipliedBy(2));

        assertThat(failureOfAttaching(site, "early", session)).isEqualTo("KeyLost");
        List<Packed> write = List.of(message("826577726974656470616964"));
        assertThat(site.failureOf(site.client.frontDesk().callOnce(site.nameInShard(2), "new", name, write)))
                .as("the keys of shards are not held")
                .isEmpty();

        book.open();
        site.world.settle();
        assertThat(site.repair().notes()).isEmpty();
        assertThat(failureOfAttaching(site, "soon", session)).isEqualTo("KeyLost");
        site.world.run(KEY_LIFETIME.plusSeconds(1));
        assertThat(failureOfAttaching(site, "late", session)).isEmpty();
    }

    @Test
    void aKeyOfAShardThatWasRetiredIntoTheLostKernelIsRefused() {
        Site site = withShortKeys();
        String name = site.nameInShard(0);
        site.book(name, 0);
        List<Packed> whenOpen = List.of(message("81687768656e4f70656e"));
        Supplier<Promise<?>> call = () -> site.client.frontDesk().callOnce(site.nameInShard(1), "same", name, whenOpen);
        site.client.await(call.get());
        site.amend(new MetadataChange.Retire(List.of(1), "south"));
        site.world.runUntil(() -> site.world.map().isRetired(1));

        assertThat(site.abandonTheSouth().notes()).anyMatch(note -> note.contains("KeyLost"));
        site.world.run(KEY_LIFETIME.multipliedBy(2));

        assertThat(site.failureOf(call.get())).isEqualTo("KeyLost");
    }

    private static String failureOfAttaching(Site site, String process, String session) {
        Client client = site.world
                .clientProcess(process, "east", options -> options.named(session))
                .client();
        return site.failureOf(client.list("", "", 1));
    }

    private static Site withShortKeys() {
        return new Site(World.plan()
                .nodesPerRegion(1)
                .replicas(1)
                .settings(new Settings(32_768, 100, 900, 600_000, 600_000, KEY_LIFETIME.toMillis()))
                .start());
    }

    private static Packed message(String hex) {
        return new Packed(HexFormat.of().parseHex(hex), List.of());
    }
}
