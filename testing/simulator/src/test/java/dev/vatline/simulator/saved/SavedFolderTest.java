package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every release must finish the work in the data folder that is checked in. See docs/internals/storage.md. */
class SavedFolderTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");
    private static final List<String> LETTERS =
            IntStream.range(0, 100).mapToObj(number -> "letter " + number).toList();

    @Test
    void finishesTheWorkInTheSavedFolder(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-1", data);
        try (Stream<Path> files = Files.walk(data)) {
            assertThat(files.map(file -> file.getFileName().toString()))
                    .anyMatch(name -> name.endsWith(".sst"))
                    .anyMatch(name -> name.startsWith("log-"));
        }
        finishWork(data);
    }

    /** If this passes and the other does not, a format has changed. */
    @Test
    void finishesTheSameWorkWhenThisBuildLeftIt(@TempDir Path data) {
        leaveWork(data);
        finishWork(data);
    }

    private static void leaveWork(Path data) {
        try (var node = SavedCluster.lone(data, WRITTEN)) {
            Client client = node.client(options -> options);
            Clerk sender = create(client, "sender", 0);
            Clerk holder = create(client, "holder", 1);
            client.await(create(client, "receiver", 0));
            holder.remind("overdue", 1);
            for (String letter : LETTERS) {
                sender.dictate(holder, letter);
                client.awaitSaved();
            }
            holder.remind("due later", 30);
            holder.remind("cancelled", 20);
            client.close();
            node.settle();
        }
    }

    private static void finishWork(Path data) {
        try (var node = SavedCluster.loneWithoutClassPath(data, WRITTEN.plus(Duration.ofDays(2)))
                .adopt()) {
            Client client = node.client(options -> options);
            Clerk sender = client.lookup("sender", Clerk.class);
            Clerk holder = client.lookup("holder", Clerk.class);
            Clerk receiver = client.lookup("receiver", Clerk.class);
            node.settle();
            assertThat(node.total(Census::heldFrames)).isGreaterThanOrEqualTo(LETTERS.size());
            assertThat(client.await(sender.lines())).isEmpty();
            assertThat(client.await(receiver.lines())).isEmpty();
            assertThat(client.await(holder.lines())).containsExactly("overdue");

            holder.cancelLastReminder();
            holder.appoint(receiver);
            node.settle();
            assertThat(client.await(receiver.lines())).isEqualTo(LETTERS);
            assertThat(client.await(sender.lines()))
                    .containsExactlyInAnyOrderElementsOf(LETTERS.stream()
                            .map(letter -> letter + " is number " + LETTERS.indexOf(letter))
                            .toList());

            node.skip(Duration.ofDays(30));
            assertThat(client.await(holder.lines())).containsExactly("overdue", "due later");
            node.settle();
            assertThat(node.total(Census::promiseEntries)).isZero();
            assertThat(node.total(Census::continuations)).isZero();
            assertThat(node.total(Census::failures)).isZero();
            assertThat(node.total(Census::anomalies)).isZero();
            assertThat(node.miscounts()).isEmpty();
        }
    }

    private static Clerk create(Client client, String name, int kernel) {
        return client.create(name, Clerk.class, Blueprint.of(Desk.class).onKernel(kernel));
    }
}
