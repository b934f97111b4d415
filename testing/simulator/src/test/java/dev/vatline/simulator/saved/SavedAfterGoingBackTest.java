package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.kernel.host.CutReader;
import dev.vatline.node.backup.Restore;
import dev.vatline.simulator.branches.Bank;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.wire.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.5.0 began the saved folder at version 4, by {@link #leaveCallsResting}. Release 0.4.0 then ran {@link #answerCalls} on it. */
class SavedAfterGoingBackTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");

    @Test
    void aServiceForgetsTheRestsOfCallsThatTheLastReleaseAnswered(@TempDir Path data, @TempDir Path backup)
            throws IOException {
        SavedFolders.copy("format-4-went-back", data);
        Instant now = WRITTEN.plus(Duration.ofHours(2));
        try (var cluster = SavedCluster.loneWithoutClassPath(1, data, now)) {
            answerCalls(cluster);
            cluster.backUp(backup, now);
        }

        List<Value> rows = new ArrayList<>();
        Restore.openToList(backup).list(new CutReader.Listener() {
            @Override
            public void row(long vat, long object, byte[] key, Value value) {
                rows.add(value);
            }
        });
        assertThat(rows).isEmpty();
    }

    static void leaveCallsResting(SavedCluster cluster) {
        try (Client client = cluster.client(options -> options)) {
            client.await(client.frontDesk().createService("bank", ServicePolicy.DEFAULT, Optional.empty()));
            var _ = client.serve("bank", Bank.class, _ -> {
                throw new IllegalStateException("the bank is down");
            });
            List.of("ann", "bob")
                    .forEach(lane -> client.service("bank", Bank.class, lane).wire(lane));
            cluster.settle();
        }
    }

    static void answerCalls(SavedCluster cluster) {
        try (Client client = cluster.client(options -> options)) {
            var _ = client.serve("bank", Bank.class, Promise::of);
            for (String lane : List.of("ann", "bob")) {
                client.await(client.service("bank", Bank.class, lane).wire("later"));
            }
            cluster.settle();
        }
    }
}
