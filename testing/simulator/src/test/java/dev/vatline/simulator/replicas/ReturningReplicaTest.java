package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.disk.Disk;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.replicas.LostCommitsTest.Book;
import dev.vatline.simulator.replicas.LostCommitsTest.Ledger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that returns gives up a replica only if its kernel has everything that the replica has. */
class ReturningReplicaTest {
    private static final int KERNEL = 3;
    private static final String FOLDER = "replica-3";
    private static final String NAME = "escrow";
    private static final String PAYMENT = "the only copy of this payment";
    private static final Duration A_WHILE = Duration.ofSeconds(20);

    private final World world = World.plan().logTuning(LogTuning.TINY).start();
    private final SimulatedNode away = world.node("west-0");
    private int clients;

    @Test
    void aNodeThatWasRemovedAfterAnOverrideSetsItsReplicaAside() {
        giveUpAPayment();
        expel();
        comeBack();

        assertThat(disk().list()).doesNotContain(FOLDER);
        assertThat(disk().list())
                .filteredOn(name -> name.startsWith("kept-" + FOLDER))
                .singleElement()
                .matches(name -> hasPayment(disk().folder(name), ""));
    }

    @Test
    void aReplicaThatMissedAnOverrideSetsAsideWhatASnapshotReplaces() {
        giveUpAPayment();
        for (int entry = 0; entry < 20; entry++) {
            add("later".repeat(2_000));
        }
        comeBack();

        assertThat(hasPayment(disk().folder(FOLDER), "damaged-")).isTrue();
    }

    @Test
    void aReplicaThatMissedAnOverrideSetsAsideTheEntriesThatItDidNotKnowToBeCommitted() {
        create();
        Client client = client();
        Book book = client.await(client.lookup(NAME, Book.class));
        world.run(Duration.ofSeconds(2));
        world.node("west-1").crash();
        client.await(book.add(PAYMENT));
        away.crash();
        overrideWithoutIt();
        comeBack();

        assertThat(hasPayment(disk().folder(FOLDER), "damaged-")).isTrue();
    }

    @Test
    void filesThatWereSetAsideOutliveTheMoveOfTheirReplica() {
        giveUpAPayment();
        comeBack();
        assertThat(hasPayment(disk().folder(FOLDER), "damaged-")).isTrue();
        expel();

        assertThat(disk().list())
                .filteredOn(name -> name.startsWith("kept-" + FOLDER))
                .singleElement()
                .matches(name -> hasPayment(disk().folder(name), "damaged-"));
    }

    @Test
    void aReplicaThatMovedAwayStaysUntilItsKernelServesAndIsThenDeleted() {
        create();
        away.crash();
        expel();
        List<SimulatedNode> others =
                world.nodesIn("west").stream().filter(node -> node != away).toList();
        others.forEach(SimulatedNode::crash);
        comeBack();
        assertThat(disk().list()).contains(FOLDER);

        others.forEach(SimulatedNode::restart);
        world.run(A_WHILE);
        assertThat(disk().list()).doesNotContain(FOLDER).noneMatch(name -> name.startsWith("kept-"));
    }

    /** One node misses the payment, one loses its disk, and the third is away. */
    private void giveUpAPayment() {
        create();
        world.node("west-1").crash();
        add(PAYMENT);
        world.run(Duration.ofSeconds(2));
        away.crash();
        overrideWithoutIt();
    }

    private void overrideWithoutIt() {
        world.node("west-2").destroy();
        world.node("west-1").restart();
        world.node("west-2").restart();
        world.run(A_WHILE);
        assertThat(world.await(world.operator("east").override(KERNEL, OverrideConsent.TO_LOSS)))
                .isEqualTo(new AdminReply.Done());
        world.run(A_WHILE);
    }

    private void expel() {
        var expulsion = new MetadataChange.Expel(KERNEL, List.of(away.name()));
        assertThat(world.await(world.operator("east").ask(new AdminRequest.Amend(expulsion))))
                .isEqualTo(new AdminReply.Done());
        world.run(A_WHILE);
    }

    private void comeBack() {
        away.restart();
        world.run(A_WHILE);
    }

    private void create() {
        try (Client client = client()) {
            var _ = client.await(
                    client.create(NAME, Book.class, Blueprint.of(Ledger.class).onKernel(KERNEL)));
        }
        world.run(A_WHILE);
    }

    private void add(String entry) {
        try (Client client = client()) {
            client.await(client.lookup(NAME, Book.class).add(entry));
        }
    }

    private Client client() {
        return world.clientProcess("caller-" + clients++, "west", options -> options.onKernel(KERNEL))
                .client();
    }

    private Disk disk() {
        return away.disk().storage().disk();
    }

    private static boolean hasPayment(Disk folder, String prefix) {
        return folder.list().stream()
                .filter(name -> name.startsWith(prefix) && name.contains("log-"))
                .anyMatch(name -> {
                    try (Disk.File file = folder.open(name)) {
                        return new String(file.read(0, (int) file.size()), StandardCharsets.ISO_8859_1)
                                .contains(PAYMENT);
                    }
                });
    }
}
