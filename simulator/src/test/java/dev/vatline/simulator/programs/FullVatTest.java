package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.charter.Quota;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.FrontDesk;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a quota must stop besides fields, rows and steps, and what it must not stop. */
class FullVatTest {
    private static final int QUOTA_BYTES = 256 << 10;
    private static final int PAGE_BYTES = 50_000;
    private static final int PAGES = 60;

    interface Archive extends Remote {
        Promise<Void> file(int number, byte[] page);

        Promise<byte[]> write(int number);

        Promise<Void> order(int number, Archive author);

        Promise<Void> append(byte[] page);

        void reject(byte[] page);
    }

    record Link(byte[] page, Promise<Link> next) {}

    static final class Archivist extends Durable<Void> implements Archive {
        private final Table<Integer, byte[]> filed = table();
        private final Table<Integer, Promise<byte[]>> ordered = table();
        private Promise<Link> head;
        private Resolver<Link> tail;

        @Override
        public Promise<Void> file(int number, byte[] page) {
            filed.put(number, page);
            return Promise.done();
        }

        @Override
        public Promise<byte[]> write(int number) {
            return Promise.of(page(number));
        }

        @Override
        public Promise<Void> order(int number, Archive author) {
            ordered.put(number, author.write(number));
            return Promise.done();
        }

        @Override
        public Promise<Void> append(byte[] page) {
            Deferred<Link> next = newPromise();
            if (head == null) {
                head = next.promise();
            } else {
                tail.resolve(new Link(page, next.promise()));
            }
            tail = next.resolver();
            return Promise.done();
        }

        @Override
        public void reject(byte[] page) {
            throw new Refusal("not wanted");
        }
    }

    private final World world =
            World.plan().regions("east").nodesPerRegion(1).replicas(1).start();
    private final Client client = world.client("east");
    private final Archive archive = create("archive");

    @Test
    void rowsStopAtTheQuota() {
        assertStaysNearItsQuota(number -> {
            var _ = archive.file(number, page(number));
        });
    }

    @Test
    @ExpectedToFail(
            value = "a result that arrives does not draw on its vat's allowance",
            withExceptions = AssertionError.class)
    void keptResultsStopAtTheQuota() {
        Archive author = create("author");

        assertStaysNearItsQuota(number -> {
            var _ = archive.order(number, author);
        });
    }

    @Test
    @ExpectedToFail(
            value = "resolving a promise that the vat keeps does not count as growth",
            withExceptions = AssertionError.class)
    void keptStreamsStopAtTheQuota() {
        assertStaysNearItsQuota(number -> {
            var _ = archive.append(page(number));
        });
    }

    @Test
    @ExpectedToFail(
            value = "a failed call that is kept for a retry does not count as growth",
            withExceptions = AssertionError.class)
    void keptFailuresStopAtTheQuota() {
        assertStaysNearItsQuota(number -> archive.reject(page(number)));
    }

    @Test
    void aFullVatCanBeRead() {
        assertThat(client.await(fullShop().version())).startsWith("first");
    }

    @Test
    @ExpectedToFail(
            value = "any turn saves the new field, and a full vat may not grow by a byte",
            withExceptions = AssertionError.class)
    void itCanBeReadAfterAnUpgradeThatAddsAField() {
        Till shop = fullShop();
        client.await(client.frontDesk()
                .deploy("shop", ShopJars.SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS, Optional.empty()));

        Promise<String> version = shop.version();
        world.runUntil(version::isSettled);

        assertThat(version.failure()).isEmpty();
        assertThat(version.get()).isEqualTo("second");
    }

    private void assertStaysNearItsQuota(IntConsumer addPage) {
        limit("archive", QUOTA_BYTES);
        long bytesBefore = storedBytes();
        for (int number = 0; number < PAGES; number++) {
            addPage.accept(number);
            world.run(Duration.ofSeconds(1));
        }

        assertThat(storedBytes() - bytesBefore).isLessThan(2L * QUOTA_BYTES);
    }

    private long storedBytes() {
        return world.allRows(0).stream().mapToLong(row -> row.value().length).sum();
    }

    private Till fullShop() {
        client.await(client.frontDesk().deploy("shop", ShopJars.FIRST, FrontDesk.Intent.DEPLOY, Optional.empty()));
        Till shop = client.await(
                client.create("shop", Till.class, Blueprint.of("Shop").fromProgram("shop")));
        Promise<String> never = client.promise(new CompletableFuture<String>());
        IntStream.range(0, 2000).forEach(_ -> client.release(shop.addAfter(never, 1)));
        client.await(shop.add(500));
        limit("shop", 64 << 10);
        // A new leader has no allowance left from the time before the quota.
        world.losePower();
        world.heal();
        return shop;
    }

    private Archive create(String name) {
        return client.await(client.create(name, Archive.class, Blueprint.of(Archivist.class)));
    }

    private void limit(String vat, int bytes) {
        world.await(world.operator("east").ask(new AdminRequest.Amend(new Amendment.Limit(new Quota(vat, bytes)))))
                .expect(AdminReply.Done.class);
    }

    private static byte[] page(int number) {
        byte[] page = new byte[PAGE_BYTES];
        new SplittableRandom(number).nextBytes(page);
        return page;
    }
}
