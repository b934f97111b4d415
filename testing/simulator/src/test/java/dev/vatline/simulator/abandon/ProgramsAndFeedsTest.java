package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Feed;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.runtime.program.Jar;
import dev.vatline.simulator.programs.ShopJars;
import dev.vatline.simulator.programs.Till;
import dev.vatline.simulator.programs.second.Refunding;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.ProgramVersion;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProgramsAndFeedsTest {
    interface Hub extends Remote {
        void post(String text);

        Promise<List<Feed.Entry<String>>> postings(Feed.Position after);
    }

    static final class Postings extends Durable<Void> implements Hub {
        private final Table<Long, Feed.Slot<String>> postings = table();

        @Override
        public void post(String text) {
            Feed.append(postings, text);
        }

        @Override
        public Promise<List<Feed.Entry<String>>> postings(Feed.Position after) {
            return Feed.read(postings, after);
        }
    }

    private final Site site = Site.small();
    private final Client client = site.client;

    /** The south is lost before, in or after either round. */
    @ParameterizedTest
    @ValueSource(ints = {0, 60, 100, 140, 180, 220, 300})
    void aRollbackThatWaitsForALostKernelEndsWithoutIt(int lostMillis) {
        String program = site.nameInShard(0);
        Blueprint shop = Blueprint.of("Shop").fromProgram(program);
        client.await(client.frontDesk().deploy(program, ShopJars.FIRST, Intent.DEPLOY, Optional.empty()));
        Till near = client.await(client.create("near", Till.class, shop.onKernel(0)));
        client.await(client.create("far", Till.class, shop.onKernel(2)));
        client.await(
                client.frontDesk().deploy(program, ShopJars.SECOND, Intent.UPGRADE_WITH_REMOVALS, Optional.empty()));
        var rollback = client.frontDesk().rollBack(program, Optional.empty());
        site.world.run(Duration.ofMillis(lostMillis));

        site.abandonTheSouth();

        assertThat(client.await(rollback).version()).isOne();
        assertThat(client.await(near.version())).startsWith("first");
    }

    @Test
    void noVersionsNumberMeansAnotherJarAfterTheProgramHasLostItsShard() {
        String program = site.nameInShard(2);
        FrontDesk desk = client.frontDesk();
        client.await(desk.deploy(program, ShopJars.FIRST, Intent.DEPLOY, Optional.empty()));
        Till till = client.await(client.create(
                "east", Till.class, Blueprint.of("Shop").fromProgram(program).onKernel(0)));
        client.await(desk.deploy(program, ShopJars.SECOND, Intent.UPGRADE_WITH_REMOVALS, Optional.empty()));

        site.abandonTheSouth();

        assertThat(site.failureOf(desk.rollBack(program, Optional.of(1)))).isEqualTo("UpgradeRefused");
        assertThat(client.await(desk.versions(program)))
                .containsExactly(new ProgramVersion(3, Jar.digest(ShopJars.SECOND), true, false));
        assertThat(client.await(desk.rollBack(program, Optional.of(3))).version())
                .isEqualTo(3);
        assertThat(client.await(till.version())).startsWith("second");
    }

    /** The program's shard is lost before, in or after either round. */
    @ParameterizedTest
    @ValueSource(ints = {20, 60, 100, 140, 180, 220, 300})
    void everySurvivorRunsOneVersionAfterAnUpgradeHasLostItsShard(int lostMillis) {
        String program = site.nameInShard(2);
        Blueprint shop = Blueprint.of("Shop").fromProgram(program);
        client.await(client.frontDesk().deploy(program, ShopJars.FIRST, Intent.DEPLOY, Optional.empty()));
        List<Refunding> tills = List.of(
                client.await(client.create("east", Refunding.class, shop.onKernel(0))),
                client.await(client.create("west", Refunding.class, shop.onKernel(1))));
        var _ = client.frontDesk().deploy(program, ShopJars.SECOND, Intent.UPGRADE_WITH_REMOVALS, Optional.empty());
        site.world.run(Duration.ofMillis(lostMillis));
        site.freeze("south", "west");
        site.world.run(Duration.ofSeconds(1));

        site.abandonTheSouth();

        boolean isUpgraded =
                client.await(client.frontDesk().programs()).getFirst().digest().equals(Jar.digest(ShopJars.SECOND));
        for (Refunding till : tills) {
            assertThat(client.await(till.version())).startsWith(isUpgraded ? "second" : "first");
            assertThat(site.failureOf(till.refund(1))).isEqualTo(isUpgraded ? "" : "UnknownMethod");
        }
    }

    /** The change gets to one of the two survivors. */
    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void everySurvivorHasOneReachAfterAChangeOfItHasLostItsShard(String behind) {
        String program = site.nameInShard(2);
        Blueprint shop = Blueprint.of("Shop").fromProgram(program);
        client.await(client.frontDesk().deploy(program, ShopJars.FIRST, Intent.DEPLOY, Optional.empty()));
        site.book("book", 0);
        List<Till> tills = List.of(
                client.await(client.create("east", Till.class, shop.onKernel(0))),
                client.await(client.create("west", Till.class, shop.onKernel(1))));
        site.world.settle();
        site.freeze("south", behind);
        var _ = client.frontDesk().deploy(program, ShopJars.FIRST, Intent.DEPLOY, Optional.of(List.of("book")));
        site.world.run(Duration.ofMillis(300));

        List<String> notes = site.abandonTheSouth().notes();

        assertThat(tills.stream()
                        .map(till -> site.failureOf(Promise.of(till.find("book"))))
                        .distinct())
                .singleElement()
                .isIn("", "NotAllowed");
        assertThat(notes).anyMatch(note -> note.contains("repeat it"));
    }

    @Test
    void aFeedWhoseReaderWaitedInTheLostKernelCanBeWaitedForAgain() {
        Hub hub = client.await(
                client.create("hub", Hub.class, Blueprint.of(Postings.class).onKernel(2)));
        var _ = hub.postings(Feed.Position.START);
        site.move("hub", 0);
        site.abandonTheSouth();
        site.tools.start().run(true);

        Promise<List<Feed.Entry<String>>> again = hub.postings(Feed.Position.START);
        site.world.settle();
        hub.post("news");

        assertThat(client.await(again)).extracting(Feed.Entry::item).containsExactly("news");
    }
}
