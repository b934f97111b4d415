package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Feed;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import dev.vatline.client.Client;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Decide;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The third release wrote the saved folder by {@link #leaveWork}, and gave out the ids that are expected here. */
class SavedIdsTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");

    interface Archive extends Remote {
        Promise<String> write(String line);
    }

    interface Office extends Remote {
        Promise<Timer> start(Archive archive);

        Promise<Void> writeLate();

        Promise<Void> cancel(Timer given);

        Promise<List<Feed.Entry<String>>> notes(Feed.Position after);
    }

    interface OfficeSteps {
        void note(Promise<String> text);
    }

    static final class Secretary extends Durable<OfficeSteps> implements Office, OfficeSteps {
        private final Table<Long, Feed.Slot<String>> notes = table();
        private Archive archive;

        @Override
        public Promise<Timer> start(Archive archive) {
            this.archive = archive;
            Feed.append(notes, "started");
            Promise<String> answer = archive.write("open");
            after(answer).note(answer);
            var _ = archive.write("retried");
            var _ = archive.write("failed");
            return Promise.of(schedule(Duration.ofHours(2), steps -> steps.note(Promise.of("rang"))));
        }

        @Override
        public Promise<Void> writeLate() {
            var _ = archive.write("late");
            return Promise.done();
        }

        @Override
        public Promise<Void> cancel(Timer given) {
            given.cancel();
            return Promise.done();
        }

        @Override
        public Promise<List<Feed.Entry<String>>> notes(Feed.Position after) {
            return Feed.read(notes, after);
        }

        @Override
        public void note(Promise<String> text) {
            Feed.append(notes, text.get());
        }
    }

    @Test
    void callIdsPositionsReferencesAndTimersMeanWhatTheyDid(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-3-ids", data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)))
                        .adopt();
                Client client = open(cluster)) {
            cluster.settle();
            Map<String, UUID> ids = new HashMap<>();
            var _ = client.publish("archive", Archive.class, line -> {
                ids.put(line, client.callId());
                return Promise.of("written");
            });
            retryFailures(cluster);
            Office office = client.await(client.lookup("office", Office.class));
            client.await(office.cancel(new Timer(98_949_421_157_797L)));
            assertThat(client.await(client.frontDesk().shown("o0.1"))).isEqualTo(office);
            cluster.skip(Duration.ofHours(3));

            assertThat(ids.remove("late").getMostSignificantBits()).isZero();
            assertThat(ids)
                    .isEqualTo(Map.of(
                            "open",
                            new UUID(0, 262_296L),
                            "retried",
                            new UUID(0, 262_300L),
                            "failed",
                            new UUID(0, 262_304L)));
            assertThat(client.await(office.notes(new Feed.Position(1, 262_272L))))
                    .map(Feed.Entry::item)
                    .containsExactly("written");
        }
    }

    /** Leaves a call that is open, one that is open again after a retry, one that waits for a retry, and one on its way. */
    static void leaveWork(Path data) {
        try (var cluster = SavedCluster.lone(data, WRITTEN)) {
            Client client = open(cluster);
            Set<String> seen = new HashSet<>(Set.of("open"));
            Archive archive = client.publish("archive", Archive.class, line -> {
                if (seen.add(line) || line.equals("failed")) {
                    throw new Refusal("not now");
                }
                return client.promise(new CompletableFuture<String>());
            });
            Office office = client.await(client.create("office", Office.class, Blueprint.of(Secretary.class)));
            client.await(office.start(archive));
            client.await(client.frontDesk().keepShown(Map.of("o0.1", office)));
            retryFailures(cluster);
            Client other = cluster.client(options -> options);
            client.abort();
            other.await(other.lookup("office", Office.class).writeLate());
            cluster.settle();
            assertThat(cluster.spacesInUse()).contains(Space.EVENTS, Space.OPEN_CALLS, Space.FAILURES);
        }
    }

    private static void retryFailures(SavedCluster cluster) {
        cluster.settle();
        AdminReply reply = cluster.ask(new AdminRequest.Examine(0, Query.of(Range.all(Space.FAILURES))));
        for (Fact fact : ((AdminReply.Examined) reply).page().facts()) {
            cluster.ask(Decide.of(
                    0, Decide.Action.RETRY, ((Fact.Failed) fact).failure().id()));
        }
        cluster.settle();
    }

    private static Client open(SavedCluster cluster) {
        return cluster.client(options -> options.named("archiver").onKernel(0));
    }
}
