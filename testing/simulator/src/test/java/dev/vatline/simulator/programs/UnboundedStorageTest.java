package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.ProgramVersion;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Neither a vat nor the versions of its program can fill a disk. */
class UnboundedStorageTest {
    private static final int PIECE_BYTES = 50_000;

    interface Attic extends Remote {
        Promise<Void> keep(int shelf, byte[] piece);

        void leave(int shelf, byte[] piece);

        void clearFrom(int shelf);

        void fillFrom(int shelf);

        void remind(byte[] piece, int times);

        Promise<Integer> count();
    }

    interface Chores {
        void clearFrom(int shelf);

        void fillFrom(int shelf);

        void leave(int shelf, byte[] piece);
    }

    static final class Hoarder extends Durable<Chores> implements Attic, Chores {
        private final Table<Integer, byte[]> shelves = table();

        @Override
        public Promise<Void> keep(int shelf, byte[] piece) {
            shelves.put(shelf, piece);
            return Promise.done();
        }

        @Override
        public void leave(int shelf, byte[] piece) {
            shelves.put(shelf, piece);
        }

        @Override
        public void clearFrom(int shelf) {
            if (shelf >= 0) {
                shelves.remove(shelf);
                later().clearFrom(shelf - 1);
            }
        }

        @Override
        public void fillFrom(int shelf) {
            if (shelf >= 0) {
                shelves.put(shelf, piece(shelf));
                later().fillFrom(shelf - 1);
            }
        }

        @Override
        public void remind(byte[] piece, int times) {
            for (int time = 0; time < times; time++) {
                after(Duration.ofDays(1)).leave(0, piece);
            }
        }

        @Override
        public Promise<Integer> count() {
            return Promise.of(
                    (int) IntStream.range(0, 100).filter(shelves::containsKey).count());
        }
    }

    private final World world =
            World.plan().regions("east").nodesPerRegion(1).replicas(1).start();
    private final Client client = world.client("east");

    @Test
    void aVatThatSavesWithoutEndLeavesRoomForItsNeighbour() {
        Attic hoarder = client.await(client.create("hoarder", Attic.class, Blueprint.of(Hoarder.class)));
        client.await(client.create("neighbour", Attic.class, Blueprint.of(Hoarder.class)));
        Client other = world.client("east");
        Attic neighbour = other.await(other.lookup("neighbour", Attic.class));
        world.nodes().getFirst().leaveRoom(40L * PIECE_BYTES);

        for (int shelf = 0; shelf < 80; shelf++) {
            var _ = hoarder.keep(shelf, piece(shelf));
            world.run(Duration.ofMillis(50));
        }
        Promise<Void> kept = neighbour.keep(0, new byte[1]);
        world.run(Duration.ofSeconds(30));

        assertThat(kept.isSettled()).as("the neighbour has answered").isTrue();
    }

    @Test
    void versionsThatWereReplacedLongAgoTakeNoRoom() throws IOException {
        int versions = 24;
        for (int version = 0; version < versions; version++) {
            FrontDesk.Intent intent = version == 0 ? FrontDesk.Intent.DEPLOY : FrontDesk.Intent.UPGRADE;
            client.await(client.frontDesk().deploy("shop", shopWith(piece(version)), intent, Optional.empty()));
        }
        world.settle();

        long storedBytes = world.allRows(world.kernelIds().getFirst()).stream()
                .mapToLong(row -> row.value().length)
                .sum();
        assertThat(storedBytes).isLessThan((long) versions * PIECE_BYTES * 3 / 4);
    }

    @Test
    void aCallThatAFullVatRefusesIsSafeToRefund() {
        Attic attic = atticForFourPieces();
        IntStream.range(0, 4).forEach(shelf -> client.await(attic.keep(shelf, piece(shelf))));

        assertThatThrownBy(() -> client.await(attic.keep(4, piece(4))))
                .hasMessageStartingWith("OverQuota")
                .isInstanceOfSatisfying(
                        Failure.class, it -> assertThat(it.certainty()).isEqualTo(Failure.Certainty.NOT_RUN));
        world.settle();
        assertThat(client.await(attic.count())).isEqualTo(4);
    }

    @Test
    void aFullVatRefusesToGrowButCanReplaceAndDelete() {
        Attic attic = atticForFourPieces();
        IntStream.range(0, 4).forEach(shelf -> client.await(attic.keep(shelf, piece(shelf))));
        world.losePower();
        world.heal();

        assertThatThrownBy(() -> client.await(attic.keep(4, piece(4))))
                .isInstanceOfSatisfying(
                        Failure.class, it -> assertThat(it.type()).isEqualTo("OverQuota"));
        limit("attic", 2 * PIECE_BYTES);
        client.await(attic.keep(3, piece(9)));
        assertThat(client.await(attic.count())).isEqualTo(4);

        attic.clearFrom(9);
        world.settle();
        client.await(attic.keep(4, piece(4)));
        assertThat(client.await(attic.count())).isOne();
    }

    @Test
    void aLargeRowAmongSmallOnesCountsOnce() {
        Attic attic = atticForFourPieces();
        IntStream.range(100, 300).forEach(shelf -> attic.leave(shelf, new byte[1]));

        IntStream.range(0, 10).forEach(shelf -> client.release(attic.keep(shelf, piece(shelf))));

        assertThat(client.await(attic.count())).isBetween(4, 6);
    }

    @Test
    void aStepWaitsForALargerQuota() {
        Attic attic = atticForFourPieces();
        attic.fillFrom(9);

        liftQuotaAndRetry();
        assertThat(client.await(attic.count())).isEqualTo(10);
    }

    @Test
    void oneWayCallsWaitForALargerQuota() {
        Attic attic = atticForFourPieces();
        IntStream.range(0, 10).forEach(shelf -> attic.leave(shelf, piece(shelf)));

        liftQuotaAndRetry();
        assertThat(client.await(attic.count())).isEqualTo(10);
    }

    @Test
    void aRefusalThatNobodyLookedAtIsListed() {
        Attic attic = atticForFourPieces();
        List<Promise<Void>> results = IntStream.range(0, 5)
                .mapToObj(shelf -> attic.keep(shelf, piece(shelf)))
                .toList();
        client.await(results.get(3));
        client.close();
        world.settle();

        assertThat(world.kernel(0).failures()).map(it -> it.failure().type()).containsExactly("OverQuota");
    }

    @Test
    void timersCountTowardTheQuota() {
        atticForFourPieces().remind(piece(0), 5);

        assertThat(onlyParkedTurn().failure().type()).isEqualTo("OverQuota");
    }

    @Test
    void aVatHasTheQuotaThatNamesItMostExactly() {
        List<Quota> quotas = List.of(new Quota("a", 1), new Quota("a*", 2), new Quota("*", 3));

        assertThat(List.of("a", "ab", "b"))
                .map(vat -> Quota.find(quotas, vat).orElseThrow().bytes())
                .containsExactly(1L, 2L, 3L);
        assertThatThrownBy(() -> limit("a*b", 1 << 20)).hasMessageContaining("ends in *");
        assertThatThrownBy(() -> limit("a", 1000)).hasMessageContaining("at least 64 KiB");
    }

    @Test
    void pruningLeavesWhatRollbacksAndOtherProgramsNeed() throws IOException {
        FrontDesk desk = client.frontDesk();
        for (int version = 0; version < 5; version++) {
            FrontDesk.Intent intent = version == 0 ? FrontDesk.Intent.DEPLOY : FrontDesk.Intent.UPGRADE;
            client.await(desk.deploy("shop", shopWith(piece(version)), intent, Optional.empty()));
            client.await(desk.deploy("twin", shopWith(piece(version)), intent, Optional.empty()));
        }
        client.await(desk.rollBack("shop", Optional.of(3)));
        client.await(desk.rollBack("shop", Optional.of(2)));

        client.await(desk.prune("shop", 1));
        world.settle();

        assertThat(client.await(desk.versions("shop")))
                .map(ProgramVersion::version)
                .containsExactly(2, 3, 5);
        assertThatThrownBy(() -> client.await(desk.rollBack("shop", Optional.of(1))))
                .hasMessageContaining("has been dropped");
        assertThat(client.await(desk.rollBack("shop", Optional.of(3))).version())
                .isEqualTo(3);
        assertThat(client.await(desk.rollBack("twin", Optional.of(1))).version())
                .isOne();
    }

    @Test
    @ExpectedToFail(value = "each vat has a quota, but their program has none", withExceptions = AssertionError.class)
    void manySmallVatsLeaveRoomForTheirNeighbour() {
        client.await(client.frontDesk().deploy("shop", ShopJars.FIRST, FrontDesk.Intent.DEPLOY, Optional.empty()));
        Client other = world.client("east");
        Till neighbour = other.await(
                other.create("neighbour", Till.class, Blueprint.of("Shop").fromProgram("shop")));
        world.nodes().getFirst().leaveRoom(40L * PIECE_BYTES);

        for (int vat = 0; vat < 80; vat++) {
            var _ = client.create("hoarder " + vat, Attic.class, Blueprint.of(Hoarder.class))
                    .keep(0, piece(vat));
            world.run(Duration.ofMillis(50));
        }
        Promise<Long> total = neighbour.add(1);
        world.run(Duration.ofSeconds(30));

        assertThat(total.isSettled()).as("the neighbour has answered").isTrue();
    }

    @Test
    void aVatLeavesRoomOnTheSmallerDisksOfItsKernelsFollowers() {
        World three = World.plan().regions("east").start();
        // Another kernel would log even the calls that are refused, and a log alone is larger than these disks.
        assertRoomIsLeft(three, clientOn(three, "first", 0), three.client("east"));
    }

    @Test
    @ExpectedToFail(
            value = "the kernel of the writer's session logs even the calls that are refused",
            withExceptions = AssertionError.class)
    void aVatLeavesRoomOnThemIfItsWritersSessionIsElsewhere() {
        World three = World.plan().regions("east").start();
        assertRoomIsLeft(three, clientOn(three, "first", 1), clientOn(three, "second", 1));
    }

    private static Client clientOn(World three, String name, int kernel) {
        return three.clientProcess(name, "east", options -> options.onKernel(kernel))
                .client();
    }

    private void assertRoomIsLeft(World three, Client first, Client second) {
        Blueprint blueprint = Blueprint.of(Hoarder.class).onKernel(0);
        Attic hoarder = first.await(first.create("hoarder", Attic.class, blueprint));
        Attic neighbour = second.await(second.create("neighbour", Attic.class, blueprint));
        three.nodes().stream()
                .filter(node -> !node.equals(three.leaderOf(0)))
                .forEach(node -> node.leaveRoom(80L * PIECE_BYTES));

        for (int shelf = 0; shelf < 160; shelf++) {
            var _ = hoarder.keep(shelf, piece(shelf));
            three.run(Duration.ofMillis(50));
        }
        Promise<Void> kept = neighbour.keep(0, new byte[1]);
        three.run(Duration.ofSeconds(30));

        assertThat(kept.isSettled()).as("the neighbour has answered").isTrue();
    }

    @Test
    void oneSmallDiskRefusesNothingAndTwoDoOnlyUntilTheyGrow() {
        World three = World.plan().regions("east").start();
        Client owner = three.client("east");
        Attic attic = owner.await(
                owner.create("attic", Attic.class, Blueprint.of(Hoarder.class).onKernel(0)));
        var followers = three.nodes().stream()
                .filter(node -> !node.equals(three.leaderOf(0)))
                .toList();
        IntStream.range(0, 60).forEach(shelf -> owner.await(attic.keep(shelf, piece(shelf))));

        followers.getFirst().leaveRoom(30L * PIECE_BYTES);
        three.run(Duration.ofSeconds(10));
        owner.await(attic.keep(60, piece(60)));

        followers.getLast().leaveRoom(30L * PIECE_BYTES);
        three.run(Duration.ofSeconds(10));
        assertThatThrownBy(() -> owner.await(attic.keep(61, piece(61)))).hasMessageStartingWith("OverQuota");

        followers.getLast().leaveRoom(1L << 30);
        three.run(Duration.ofSeconds(30));
        owner.await(attic.keep(61, piece(61)));
    }

    private Attic atticForFourPieces() {
        limit("att*", 5 * PIECE_BYTES);
        return client.await(client.create("attic", Attic.class, Blueprint.of(Hoarder.class)));
    }

    private void limit(String vats, int bytes) {
        world.await(world.operator("east")
                        .ask(new AdminRequest.Amend(new MetadataChange.Limit(new Quota(vats, bytes)))))
                .expect(AdminReply.Done.class);
    }

    private ParkedTurn onlyParkedTurn() {
        world.run(Duration.ofSeconds(5));
        List<ParkedTurn> parked = world.kernel(0).parkedTurns();
        assertThat(parked).hasSize(1);
        return parked.getFirst();
    }

    private void liftQuotaAndRetry() {
        ParkedTurn parked = onlyParkedTurn();
        limit("att*", 0);
        var retry = new AdminRequest.Decide(0, AdminRequest.Decide.Action.RETRY, new long[] {parked.id()}, "", 1);
        assertThat(world.await(world.operator("east").ask(retry))).isEqualTo(new AdminReply.Decided(1));
        world.settle();
    }

    private static byte[] piece(int seed) {
        byte[] piece = new byte[PIECE_BYTES];
        new SplittableRandom(seed).nextBytes(piece);
        return piece;
    }

    private static byte[] shopWith(byte[] resource) throws IOException {
        ByteArrayOutputStream jar = new ByteArrayOutputStream();
        try (ZipOutputStream out = new ZipOutputStream(jar);
                ZipInputStream in = new ZipInputStream(new ByteArrayInputStream(ShopJars.FIRST))) {
            for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
                add(out, entry.getName(), in.readAllBytes());
            }
            add(out, "resource.bin", resource);
        }
        return jar.toByteArray();
    }

    private static void add(ZipOutputStream out, String name, byte[] content) throws IOException {
        ZipEntry entry = new ZipEntry(name);
        entry.setTime(0);
        out.putNextEntry(entry);
        out.write(content);
    }
}
