package dev.vatline.simulator.names;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.simulator.Shards;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A closer's requests are held up on their way to its session's kernel. Another client goes on elsewhere, and keeps ending vats. */
class LateEndsTest {
    private static final int CLOSER = 0;
    private static final int SHARD = 1;
    private static final int OTHER = 2;
    private static final Duration WHILE = Duration.ofSeconds(10);

    enum Fault {
        /** The request waits in the node's socket. */
        FREEZE,
        /** The request is sent again. */
        CRASH
    }

    private final World world = World.plan()
            .nodesPerRegion(1)
            .replicas(1)
            .tuning(Tuning.DEFAULT.withBalancing(false))
            .start();
    private final Client closer = clientOn(CLOSER);
    private final Client other = clientOn(OTHER);
    private final String account = nameInShard("account-");

    @ParameterizedTest
    @EnumSource
    void aLateEndSparesALaterVatAndItsRepeatEndsIt(Fault fault) {
        Runnable mend = begin(fault);
        Promise<Void> ended = closer.end(account);
        world.run(WHILE);
        other.await(create(other).deposit());

        mend.run();

        assertThat(outcomeOf(ended)).isEqualTo("EndOvertaken");
        assertThat(other.await(other.lookup(account, Clerk.class).balance())).isOne();
        assertThat(outcomeOf(closer.end(account))).isEqualTo("done");
    }

    @Test
    void aClientThatHasBeenIdleForADayStillDatesItsEnd() {
        world.skip(Duration.ofDays(1));
        other.await(create(other));
        assertThat(outcomeOf(closer.end(account))).isEqualTo("done");

        aLateEndSparesALaterVatAndItsRepeatEndsIt(Fault.FREEZE);
    }

    @ParameterizedTest
    @EnumSource
    void aLateEndEndsAVatThatWasConfirmedJustBeforeIt(Fault fault) {
        endAnotherName();
        other.await(create(other));
        Runnable mend = begin(fault);
        Promise<Void> ended = closer.end(account);
        world.run(WHILE);
        endAnotherName();

        mend.run();

        assertThat(outcomeOf(ended)).isEqualTo("done");
    }

    @ParameterizedTest
    @EnumSource
    void aClientsLateCreationsAndEndsKeepTheirOrder(Fault fault) {
        Runnable mend = begin(fault);
        List<Promise<?>> results = List.of(
                Promise.of(create(closer)),
                closer.end(account),
                Promise.of(create(closer)),
                closer.end(account),
                create(closer).deposit());
        world.run(WHILE);
        endAnotherName();

        mend.run();

        assertThat(results).map(this::outcomeOf).containsOnly("done");
        assertThat(other.await(other.lookup(account, Clerk.class).balance())).isOne();
    }

    @Test
    void aLateEndBehindItsClientsOwnCreationSparesAnothersVat() {
        Runnable mend = begin(Fault.CRASH);
        Promise<?> created = Promise.of(create(closer));
        Promise<Void> ended = closer.end(account);
        world.run(WHILE);
        other.await(create(other).deposit());

        mend.run();

        assertThat(outcomeOf(created)).isNotEqualTo("done");
        assertThat(outcomeOf(ended)).isEqualTo("EndOvertaken");
    }

    @Test
    void aLateEndSparesTheVatOfAClientThatWasToldTheTimeSlowly() {
        var node = world.leaderOf(OTHER);
        node.delaySyncs(Duration.ofSeconds(15));
        world.after(Duration.ofSeconds(1), () -> node.delaySyncs(Duration.ZERO));
        Client creator = world.clientProcess(
                        "creator", world.map().kernel(OTHER).region(), options -> options.onKernel(OTHER))
                .client();
        world.run(WHILE.multipliedBy(3));
        Runnable mend = begin(Fault.FREEZE);
        Promise<Void> ended = closer.end(account);
        world.run(WHILE);
        creator.await(create(creator).deposit());

        mend.run();

        assertThat(outcomeOf(ended)).isEqualTo("EndOvertaken");
        assertThat(other.await(other.lookup(account, Clerk.class).balance())).isOne();
    }

    /** Returns what mends it. */
    private Runnable begin(Fault fault) {
        var node = world.leaderOf(CLOSER);
        if (fault == Fault.FREEZE) {
            node.pause();
            return node::resume;
        }
        node.crash();
        return node::restart;
    }

    /** That brings the clock of ends up to the time. */
    private void endAnotherName() {
        String name = nameInShard("another-");
        other.await(other.create(name, Clerk.class, Clerk.Saved.NEW.onKernel(OTHER)));
        other.await(other.end(name));
    }

    private Clerk create(Client client) {
        return client.create(account, Clerk.class, Clerk.Saved.NEW.onKernel(OTHER));
    }

    private Client clientOn(int kernel) {
        Client client = world.clientProcess(
                        "client-" + kernel, world.map().kernel(kernel).region(), options -> options.onKernel(kernel))
                .client();
        client.await(client.list("", "", 1));
        return client;
    }

    private String nameInShard(String prefix) {
        return IntStream.range(0, 1000)
                .mapToObj(number -> prefix + number)
                .filter(name -> Shards.numberOf(name, world) == SHARD)
                .findFirst()
                .orElseThrow();
    }

    private String outcomeOf(Promise<?> result) {
        world.runUntil(result::isSettled);
        return result.failure().map(Failure::type).orElse("done");
    }
}
