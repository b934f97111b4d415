package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Feed;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.node.backup.Restore;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.ShownNames;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two restores of one backup share nothing, so only chance keeps their ids apart. */
class TwinRestoresTest {
    interface Mint extends Remote {
        Promise<UUID> id();

        /** Takes unique ids until one is at least this, or it has taken a great many, and returns the last. */
        Promise<Long> uniqueIdFrom(long least);

        Promise<UUID> ask(Listener listener);

        Promise<List<Feed.Entry<String>>> appendAndRead(Feed.Position after);
    }

    interface Listener extends Remote {
        Promise<UUID> callId();
    }

    static final class Press extends Durable<Void> implements Mint {
        private final Table<Long, Feed.Slot<String>> feed = table();

        @Override
        public Promise<UUID> id() {
            return Promise.of(globalId());
        }

        @Override
        public Promise<Long> uniqueIdFrom(long least) {
            long id = uniqueId();
            for (int taken = 1; id < least && taken < 1 << 26; taken++) {
                id = uniqueId();
            }
            return Promise.of(id);
        }

        @Override
        public Promise<UUID> ask(Listener listener) {
            return listener.callId();
        }

        @Override
        public Promise<List<Feed.Entry<String>>> appendAndRead(Feed.Position after) {
            Feed.append(feed, "coin");
            return Feed.read(feed, after);
        }
    }

    private record Twin(Client client, Mint mint) {
        long uniqueIdFrom(long least) {
            return client.await(mint.uniqueIdFrom(least));
        }

        UUID callId() {
            return client.await(mint.ask(client.export(Listener.class, () -> Promise.of(client.callId()))));
        }

        Feed.Position readAfter(Feed.Position position) {
            return client.await(mint.appendAndRead(position)).getLast().position();
        }

        String show() {
            return ShownNames.withMark(
                    "o1.1",
                    client.await(client.frontDesk().keepShown(Map.of("o1.1", mint)))
                            .get("o1.1"));
        }
    }

    private Twin one;
    private Twin other;

    @BeforeEach
    void restoreTwice(@TempDir Path folder) {
        World world = World.plan().regions("east").start();
        Client client = world.client("east");
        client.await(client.create("mint", Mint.class, Blueprint.of(Press.class)));
        Restore backup = Backups.take(world, folder);
        one = restore(backup, world, 1);
        other = restore(backup, world, 2);
    }

    @Test
    void theGlobalIdsOfTwoRestoresDiffer() {
        assertDifferOnlyByChance(one.client.await(one.mint.id()), other.client.await(other.mint.id()));
    }

    @Test
    void theUniqueIdsOfTwoRestoresDiffer() {
        assertThat(Math.abs(one.uniqueIdFrom(0) - other.uniqueIdFrom(0))).isGreaterThan(1L << 34);
        long beyondBoth = Math.max(one.uniqueIdFrom(0), other.uniqueIdFrom(0)) + 1000;

        assertThat(one.uniqueIdFrom(beyondBoth)).isNotEqualTo(other.uniqueIdFrom(beyondBoth));
    }

    @Test
    void theCallIdsOfTwoRestoresDiffer() {
        assertDifferOnlyByChance(one.callId(), other.callId());
    }

    @Test
    void aFeedRefusesTheOthersPosition() {
        Feed.Position foreign = one.readAfter(Feed.Position.START);
        Feed.Position own = other.readAfter(Feed.Position.START);

        assertThatThrownBy(() -> other.readAfter(foreign)).hasMessageContaining("the feed has no");
        assertThat(Math.abs(own.id() - foreign.id())).isGreaterThan(1L << 32);
        assertThat(other.readAfter(own).number()).isEqualTo(2);
    }

    @Test
    void aReferenceThatTheOtherShowedIsRefused() {
        String foreign = one.show();
        String own = other.show();

        assertThatThrownBy(() -> other.client.await(other.client.frontDesk().shown(foreign)))
                .hasMessageContaining("no recent result");
        assertThat(other.client.await(other.client.frontDesk().shown(own))).isEqualTo(other.mint);
    }

    /** The counters may meet, so the other bits must differ. */
    private static void assertDifferOnlyByChance(UUID id, UUID another) {
        assertThat(id.getMostSignificantBits()).isNotEqualTo(another.getMostSignificantBits());
    }

    private static Twin restore(Restore backup, World old, long seed) {
        World world = World.plan()
                .regions("east")
                .seed(seed)
                .startingAt(old.now())
                .restoring(backup)
                .start();
        Client client = world.clientProcess("teller", "east", options -> options.onKernel(0))
                .client();
        return new Twin(client, client.await(client.lookup("mint", Mint.class)));
    }
}
