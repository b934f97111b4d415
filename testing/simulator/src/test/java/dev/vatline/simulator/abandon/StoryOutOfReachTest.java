package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Cursor;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Recorded;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import dev.vatline.values.topic.Story;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A vat in the east records more than its quota of turns, in two stories. The shard of one is in the south, which is cut off. */
class StoryOutOfReachTest {
    private static final int TURNS = 600;

    interface Till extends Remote {
        @Recorded(key = Recorded.FIRST_ARGUMENT)
        Promise<Void> pay(String story, String memo);

        Promise<Void> announce();
    }

    static final class Counter extends Durable<Void> implements Till {
        @Override
        public Promise<Void> pay(String story, String memo) {
            return Promise.done();
        }

        @Override
        public Promise<Void> announce() {
            emit("news", "open");
            return Promise.done();
        }
    }

    private final Site site = Site.small();
    private final String near = site.nameInShard(0);
    private final String far = site.nameInShard(2);
    private Till till;

    @BeforeEach
    void recordWhileTheSouthIsCutOff() {
        till = site.client.await(
                site.client.create(near, Till.class, Blueprint.of(Counter.class).onKernel(0)));
        site.amend(new MetadataChange.Limit(new Quota(near, 256 << 10)));
        site.world.run(Duration.ofSeconds(5));
        var _ = site.world.isolate("south");
        for (int turn = 0; turn < TURNS; turn++) {
            site.client.await(till.pay(far, "x".repeat(1000)));
            site.client.await(till.pay(near, "x".repeat(1000)));
        }
        site.world.run(Duration.ofSeconds(5));
    }

    @Test
    @ExpectedToFail(
            value = "a kernel's one batch of turns waits for every shard",
            withExceptions = AssertionError.class)
    void theOtherStoryIsFiledAndTheVatHasRoom() {
        assertThat(turnsOf(near)).isEqualTo(TURNS);
        assertThat(site.failureOf(till.announce())).isEmpty();
    }

    @Test
    void eachWaitingTurnIsFiledOnceWhenTheShardReturnsThoughItsSenderHasRestarted() {
        site.world.leaderOf(0).crash();
        site.world.heal();
        site.world.settle();

        assertThat(turnsOf(far)).isEqualTo(TURNS);
        site.world.assertTablesEmpty();
    }

    @Test
    void theWaitingTurnsGoToTheHeirOfAShardThatIsAbandoned() {
        site.abandonTheSouth();
        site.world.run(Duration.ofSeconds(15));

        assertThat(turnsOf(far)).isEqualTo(TURNS);
        assertThat(site.world.census().failures()).isZero();
    }

    @Test
    void aStoryThatAnAbandonedKernelFiledSaysThatItMayLackTurns() {
        site.world.heal();
        site.world.settle();
        assertThat(firstPageOf(far).mayLackTurns()).isFalse();

        site.abandonTheSouth();
        site.client.await(till.pay(far, "later"));
        site.world.run(Duration.ofSeconds(15));

        assertThat(turnsOf(far)).isEqualTo(1);
        assertThat(firstPageOf(far).mayLackTurns()).isTrue();
    }

    @Test
    void aStoryThatLostAnUnfiledTurnWithItsVatSaysThatItMayLackTurns() {
        site.world.heal();
        site.world.settle();
        Client southern = site.clientOn(2);
        Till lost = southern.await(
                southern.create(far, Till.class, Blueprint.of(Counter.class).onKernel(2)));
        site.freeze("south", "east");
        southern.await(lost.pay(near, "never filed"));
        var _ = site.world.isolate("south");
        assertThat(firstPageOf(near).mayLackTurns()).isFalse();

        site.abandonTheSouth();

        assertThat(turnsOf(near)).isEqualTo(TURNS);
        assertThat(firstPageOf(near).mayLackTurns()).isTrue();
    }

    private Story firstPageOf(String key) {
        return site.client.await(site.client.frontDesk().history(key, Optional.empty()));
    }

    private int turnsOf(String key) {
        int turns = 0;
        Optional<Cursor> rest = Optional.empty();
        do {
            Story page = site.client.await(site.client.frontDesk().history(key, rest));
            turns += page.turns().size();
            rest = page.rest();
        } while (rest.isPresent());
        return turns;
    }
}
