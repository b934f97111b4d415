package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.backup.Restore;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restore does to sessions, and to all that they hold. */
class RestoredSessionsTest extends ClientTestBase {
    @TempDir
    Path folder;

    @Test
    void aLastingSessionKeepsItsUnansweredCallsAndItsKeys() {
        Client feed = feedIn(world);
        Desk desk = desk(feed, "desk", 4);
        List<UUID> callIds = new ArrayList<>();
        feed.await(desk.listen(feed.publish("listener", Desk.Listener.class, _ -> {
            callIds.add(feed.callId());
            return feed.promise(new CompletableFuture<>());
        })));
        var _ = desk.announce(7);
        feed.await(feed.once("key", () -> desk.note(1)));
        world.runUntil(() -> !callIds.isEmpty());

        World restored = restoreAfter(Duration.ofHours(1));

        Client next = feedIn(restored);
        next.publish("listener", Desk.Listener.class, number -> {
            callIds.add(next.callId());
            return Promise.of(number);
        });
        Desk again = next.lookup("desk", Desk.class);
        assertThat(next.await(next.once("key", () -> again.note(1)))).isEqualTo(1);
        assertThat(next.await(again.notes())).containsExactly(1L);
        assertThat(next.await(again.announce(8))).isEqualTo(8);
        assertThat(callIds).hasSize(3).startsWith(callIds.getFirst(), callIds.getFirst());
    }

    @Test
    void aLastingSessionOutlastsTheAgeOfItsBackup() {
        Client feed = feedIn(world);
        feed.await(desk(feed, "desk", 4).listen(feed.publish("listener", Desk.Listener.class, _ -> Promise.of(1L))));
        feed.close();

        World restored = restoreAfter(Duration.ofDays(400));

        Client next = feedIn(restored);
        next.publish("listener", Desk.Listener.class, _ -> Promise.of(2L));
        assertThat(next.await(next.lookup("desk", Desk.class).announce(0))).isEqualTo(2);
    }

    @Test
    void anOrdinarySessionEndsAtOnceWithItsObjects() {
        Client client = world.client("east");
        client.await(desk(client, "desk", 4).listen(_ -> Promise.of(1L)));

        World restored = restoreAfter(Duration.ZERO);

        restored.settle();
        assertThat(restored.census().sessions()).isZero();
        Client next = restored.client("east");
        assertFails(
                () -> next.await(next.lookup("desk", Desk.class).announce(0)), Failure.Certainty.UNKNOWN, "VatEnded");
        restored.assertTablesEmpty();
    }

    @Test
    void aCallIdThatTheOldClusterUsedAfterTheBackupIsNotUsedAgain() {
        List<UUID> callIds = new ArrayList<>();
        Client feed = feedIn(world);
        Desk desk = desk(feed, "desk", 4);
        feed.await(desk.listen(listenerOf(feed, callIds)));
        World restored = restoreAfter(Duration.ZERO);

        Client standby = world.clientProcess("standby", "east", options -> options.named("feed"))
                .client();
        standby.await(standby.lookup("desk", Desk.class));
        Client successor = world.clientProcess("successor", "east", options -> options.named("feed"))
                .client();
        for (Client client : List.of(successor, feedIn(restored))) {
            listenerOf(client, callIds);
            Desk found = client.await(client.lookup("desk", Desk.class));
            upTo(100).stream().map(found::announce).toList().forEach(client::await);
        }

        assertThat(callIds)
                .hasSize(200)
                .map(UUID::getLeastSignificantBits)
                .doesNotHaveDuplicates()
                .isSorted();
    }

    @Test
    void aLaterRestoreOfTheSameBackupRepeatsNoCallIdOfAnEarlierOne() {
        List<UUID> callIds = new ArrayList<>();
        Client feed = feedIn(world);
        feed.await(desk(feed, "desk", 4).listen(listenerOf(feed, callIds)));
        Restore backup = Backups.take(world, folder);
        for (int hours = 1; hours <= 2; hours++) {
            Client client = feedIn(World.plan()
                    .startingAt(world.now().plus(Duration.ofHours(hours)))
                    .restoring(backup)
                    .start());
            listenerOf(client, callIds);
            Desk found = client.await(client.lookup("desk", Desk.class));
            upTo(100).stream().map(found::announce).toList().forEach(client::await);
        }
        assertThat(callIds).hasSize(200).doesNotHaveDuplicates();
    }

    private static Desk.Listener listenerOf(Client client, List<UUID> callIds) {
        return client.publish("listener", Desk.Listener.class, number -> {
            callIds.add(client.callId());
            return Promise.of(number);
        });
    }

    private World restoreAfter(Duration age) {
        Restore backup = Backups.take(world, folder);
        return World.plan().startingAt(world.now().plus(age)).restoring(backup).start();
    }

    private static Client feedIn(World world) {
        return world.clientProcess("feed", "east", options -> options.named("feed"))
                .client();
    }
}
