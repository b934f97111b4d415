package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.kernel.order.Survey;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.backup.Salvage;
import dev.vatline.node.backup.StoppedCopy;
import dev.vatline.node.backup.VatRescue;
import dev.vatline.node.charter.Amendment;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kernel 3 loses a commit that kernel 0 has seen, and stops for good. That commit did not touch the vault. */
class RescueTest {
    private static final int ROWS = 1_000;

    interface Vault extends Remote {
        /** Saves rows, and writes in the book once the promise has settled, and after an hour. */
        Promise<Void> fill(Book book, Promise<String> word);

        Promise<Integer> bytes();
    }

    interface VaultSteps {
        void report(Book book, Promise<String> word);
    }

    static final class Strongroom extends Durable<VaultSteps> implements Vault, VaultSteps {
        private final Table<Integer, byte[]> rows = table();

        @Override
        public Promise<Void> fill(Book book, Promise<String> word) {
            IntStream.range(0, ROWS).forEach(row -> rows.put(row, new byte[row == 0 ? 500_001 : 1]));
            after(word).report(book, word);
            after(Duration.ofHours(1)).report(book, Promise.of("timer" + " ".repeat(300_000)));
            return Promise.done();
        }

        @Override
        public void report(Book book, Promise<String> word) {
            if (word.get().equals("bug")) {
                throw new IllegalStateException("this parks the step");
            }
            var _ = book.write(word.get().strip());
        }

        @Override
        public Promise<Integer> bytes() {
            return Promise.of(
                    IntStream.range(0, ROWS).map(row -> rows.get(row).length).sum());
        }
    }

    private final Site site = new Site(World.plan().start());
    private final World world = site.world;
    private final Client client = site.clientOn(0);
    private final Deferred<String> word = client.newPromise();
    private String name;
    private Vault vault;
    private Book book;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource({"3,0", "3,3", "1,3", "4,0"})
    void anUntouchedVatGoesOnWithItsNameRowsReferencesStepsAndTimers(int birth, int shard) {
        stopTheKernel(birth, shard);
        abandon();

        assertThat(rescue(site.tools).notes()).contains(name + " was rescued into kernel 4");

        assertItGoesOn();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRescueThatStopsHalfWayCanBeRepeated(boolean isLeaderLost) {
        stopTheKernel(3, 0);
        abandon();
        Runnable fault = isLeaderLost
                ? () -> site.restart(4)
                : () -> {
                    throw new IllegalStateException("the command has died");
                };
        assertThatThrownBy(() -> rescue(new Interrupter(fault)))
                .hasMessageContaining(isLeaderLost ? "kernel 4" : "has died");

        rescue(site.tools);

        assertThat(rescue(site.tools).notes()).contains(name + " is in a surviving kernel already");
        assertItGoesOn();
    }

    @Test
    void aVatThatTheLostCommitsMovedAwayIsNotMadeTwice() {
        makeTheVault(3, 0);
        loseCommitsOf(() -> site.move(name, 1));
        abandon();

        assertThat(rescue(site.tools).notes()).contains(name + " is in a surviving kernel already");

        assertItGoesOn();
    }

    @Test
    void itIsRefusedForAnUnknownVatAndOnceTheRepairsHaveBegun() {
        stopTheKernel(3, 0);
        assertThatThrownBy(() -> open("nobody")).hasMessageContaining("no vat named nobody");
        abandon();
        site.tools.runFirstRepairs();

        assertThatThrownBy(() -> rescue(site.tools)).hasMessageContaining("have begun");
    }

    @Test
    void itIsRefusedForAVatWithWorkThatWaits() {
        makeTheVault(3, 0);
        word.resolver().resolve("bug");
        loseCommitsOf(() -> client.await(client.lookup("touched", Book.class).write("lost")));

        assertThatThrownBy(() -> open(name)).hasMessageContaining("were waiting for it");
    }

    private void assertItGoesOn() {
        assertThat(client.await(vault.bytes())).isEqualTo(500_000 + ROWS);
        word.resolver().resolve("word");
        world.settle();
        site.move(name, 2);
        Client stranger = site.clientOn(7);
        assertThat(stranger.await(stranger.lookup(name, Vault.class).bytes())).isEqualTo(500_000 + ROWS);
        world.skip(Duration.ofHours(1));
        world.run(Duration.ofSeconds(30));
        assertThat(client.await(book.write("last"))).containsExactly("word", "timer", "last");
        world.settle();
        site.repair();
        assertThat(site.tools.start().survey(false).repairs()).isEmpty();
    }

    private void stopTheKernel(int birth, int shard) {
        makeTheVault(birth, shard);
        loseCommitsOf(() -> client.await(client.lookup("touched", Book.class).write("lost")));
    }

    private void makeTheVault(int birth, int shard) {
        name = site.nameInShard(shard);
        site.create("touched", 3);
        book = client.await(client.create(
                "book", Book.class, Blueprint.of(Site.Ledger.class).onKernel(1)));
        vault = client.await(
                client.create(name, Vault.class, Blueprint.of(Strongroom.class).onKernel(birth)));
        site.move(name, 3);
        client.await(vault.fill(book, word.promise()));
    }

    private void loseCommitsOf(Runnable work) {
        world.settle();
        List<SimulatedNode> west = world.nodesIn("west");
        List<Image> old = west.stream().map(SimulatedNode::saveDisk).toList();
        work.run();
        IntStream.range(0, west.size()).forEach(i -> west.get(i).restoreDisk(old.get(i)));
        world.heal();
        var _ = site.clientOn(1).lookup("touched", Book.class).write("this shows the loss");
        world.run(Duration.ofSeconds(15));
        StoppedCopy.take(world.operator("east"), world::await, 3, folder.resolve("left"), 1, world.now());
    }

    private void abandon() {
        site.amend(new Amendment.Abandon(List.of(3), ""));
    }

    private VatRescue open(String vat) {
        return new VatRescue(
                folder.resolve("left"), List.of(vat), world.leaderOf(0).charter());
    }

    private Salvage.Report rescue(Salvage.Tools tools) {
        try (VatRescue rescue = open(name)) {
            return new Salvage(world.operator("east"), tools, world.random().nextLong()).run(false, rescue);
        }
    }

    /** Has a fault come once, when kernel 4 has some of the vault's rows. */
    private final class Interrupter implements Salvage.Tools {
        private Runnable fault;

        Interrupter(Runnable fault) {
            this.fault = fault;
        }

        @Override
        public AdminReply await(CompletableFuture<AdminReply> reply) {
            AdminReply answer = world.await(reply);
            if (world.kernel(4).moves().stream().anyMatch(move -> move.copiedBytes() > 0)) {
                Runnable first = fault;
                fault = () -> {};
                first.run();
            }
            return answer;
        }

        @Override
        public List<String> relist(List<Integer> heirs) {
            throw new AssertionError("the repairs began");
        }

        @Override
        public void holdLostKeys(boolean areKeysHeld, boolean areSessionsHeld) {}

        @Override
        public void pause(Duration time) {
            world.run(time);
        }

        @Override
        public void repaired(Survey.Findings findings) {}
    }
}
