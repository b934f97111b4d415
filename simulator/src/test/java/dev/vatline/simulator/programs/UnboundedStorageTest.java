package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.FrontDesk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ways in which programs fill a disk, and that are not mended yet. */
class UnboundedStorageTest {
    private static final int PIECE_BYTES = 50_000;

    interface Attic extends Remote {
        Promise<Void> keep(int shelf, byte[] piece);
    }

    static final class Hoarder extends Durable<Void> implements Attic {
        private final Table<Integer, byte[]> shelves = table();

        @Override
        public Promise<Void> keep(int shelf, byte[] piece) {
            shelves.put(shelf, piece);
            return Promise.done();
        }
    }

    private final World world =
            World.plan().regions("east").nodesPerRegion(1).replicas(1).start();
    private final Client client = world.client("east");

    @Test
    @ExpectedToFail("there is no quota on what a program saves")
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
    @ExpectedToFail("no version of a program is ever deleted")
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
