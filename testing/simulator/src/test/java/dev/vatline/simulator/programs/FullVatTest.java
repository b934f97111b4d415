package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.FrontDesk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
    private static final int LARGE_QUOTA_BYTES = 8 << 20;
    private static final int VOLUME_BYTES = 1_000_000;
    private static final int PAGES = 60;
    private static final int LINE_BYTES = 2000;
    private static final int LINES = 3000;

    interface Archive extends Remote {
        Promise<Void> file(int number, byte[] page);

        Promise<byte[]> write(int number);

        Promise<Void> order(int number, Archive author);

        Promise<Void> append(byte[] page);

        Promise<Void> appendLine();

        Promise<List<Promise<Void>>> flood(Archive other);

        void forgetHead();

        Promise<Void> clearFrom(int number);

        void reject(byte[] page);

        Promise<Void> decline(byte[] page);

        Promise<Void> index(String word);

        Promise<byte[]> await(int number);

        Promise<Void> answer(int number);

        Promise<Void> setReminders(int count);
    }

    interface Chores {
        void remind(byte[] line);

        Promise<Void> clearFrom(int number);
    }

    record Link(byte[] page, Promise<Link> next) {}

    static final class Archivist extends Durable<Chores> implements Archive, Chores {
        private final Table<Integer, byte[]> filed = table();
        private final Table<Integer, Promise<byte[]>> ordered = table();
        private final Table<String, Boolean> words = table();
        private final Table<Integer, Deferred<byte[]>> awaited = table();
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
        public Promise<Void> appendLine() {
            return append(new byte[LINE_BYTES]);
        }

        @Override
        public Promise<List<Promise<Void>>> flood(Archive other) {
            return Promise.of(
                    IntStream.range(0, LINES).mapToObj(_ -> other.appendLine()).toList());
        }

        @Override
        public Promise<Void> clearFrom(int number) {
            filed.remove(number);
            return number == 0 ? Promise.done() : later().clearFrom(number - 1);
        }

        @Override
        public Promise<Void> setReminders(int count) {
            for (int i = 0; i < count; i++) {
                after(Duration.ofDays(1)).remind(new byte[LINE_BYTES]);
            }
            return Promise.done();
        }

        @Override
        public void remind(byte[] line) {}

        @Override
        public void forgetHead() {
            head = Promise.of(null);
        }

        @Override
        public Promise<Void> decline(byte[] page) {
            throw new Refusal("not wanted");
        }

        @Override
        public Promise<Void> index(String word) {
            words.put(word, true);
            return Promise.done();
        }

        @Override
        public Promise<byte[]> await(int number) {
            Deferred<byte[]> page = newPromise();
            awaited.put(number, page);
            return page.promise();
        }

        @Override
        public Promise<Void> answer(int number) {
            awaited.get(number).resolver().resolve(page(number));
            return Promise.done();
        }

        @Override
        public void reject(byte[] page) {
            throw new Refusal("not wanted");
        }
    }

    private Duration turnTime = Duration.ZERO;
    private int turns;
    private final World world = World.plan()
            .regions("east")
            .nodesPerRegion(1)
            .replicas(1)
            .turnTimes(_ -> {
                turns++;
                return turnTime;
            })
            .start();
    private final Client client = world.client("east");
    private final Archive archive = create("archive");

    @Test
    void rowsStopAtTheQuota() {
        assertStaysNearItsQuota(number -> {
            var _ = archive.file(number, page(number));
        });
    }

    @Test
    void keptResultsStopAtTheQuota() {
        Archive author = create("author");

        assertStaysNearItsQuota(number -> {
            var _ = archive.order(number, author);
        });
    }

    @Test
    void keptStreamsStopAtTheQuota() {
        assertStaysNearItsQuota(number -> {
            var _ = archive.append(page(number));
        });
    }

    @Test
    @ExpectedToFail(value = "their reserve is larger than a small quota", withExceptions = AssertionError.class)
    void keptFailuresStopAtTheQuota() {
        assertStaysNearItsQuota(number -> {
            var _ = archive.decline(page(number));
        });
    }

    @Test
    @ExpectedToFail(value = "their reserve is larger than a small quota", withExceptions = AssertionError.class)
    void failedOneWayCallsStopAtTheQuota() {
        assertStaysNearItsQuota(number -> archive.reject(page(number)));
    }

    @Test
    void keptFailuresStopAtTheirReserve() {
        List<Promise<Void>> unseen = new ArrayList<>();

        assertStaysNear(LARGE_QUOTA_BYTES, number -> unseen.add(archive.decline(volume(number))));

        assertThat(unseen.getFirst().failure().orElseThrow().getMessage()).contains("not wanted");
        assertThat(unseen.getLast().failure().orElseThrow().type()).isEqualTo("OverQuota");
        assertThat(unseen.getLast().failure().orElseThrow().certainty()).isEqualTo(Failure.Certainty.NOT_RUN);
        assertThat(client.await(archive.write(1))).isEqualTo(page(1));
    }

    @Test
    void failedOneWayCallsAreAllKeptAndHoldNothingUp() {
        limit("archive", QUOTA_BYTES);
        client.await(archive.file(0, page(0)));
        for (int number = 0; number < PAGES; number++) {
            archive.reject(page(number));
            world.run(Duration.ofSeconds(1));
        }

        assertThat(world.kernel(0).parkedTurns()).isEmpty();
        assertThat(world.kernel(0).failures()).hasSize(PAGES).noneMatch(it -> it.object() == Names.NONE);
        assertThat(client.await(archive.write(1))).isEqualTo(page(1));
        client.await(archive.file(0, new byte[0]));
    }

    @Test
    void failedOneWayCallsWaitPastTheirReserveAndNoneIsLost() {
        limit("archive", LARGE_QUOTA_BYTES);
        long bytesBefore = storedBytes();
        long keptBytes = 0;
        for (int number = 0; number < 20; number++) {
            archive.reject(volume(number));
            world.run(Duration.ofSeconds(1));
            // Calls that wait are stored too.
            if (world.kernel(0).parkedTurns().isEmpty()) {
                keptBytes = storedBytes() - bytesBefore;
            }
        }

        assertThat(keptBytes).isBetween((long) LARGE_QUOTA_BYTES, 2L * LARGE_QUOTA_BYTES);
        List<Unobserved> kept = world.kernel(0).failures();
        assertThat(kept.size() * VOLUME_BYTES).isBetween(LARGE_QUOTA_BYTES, 2 * LARGE_QUOTA_BYTES);
        assertThat(world.kernel(0).parkedTurns()).map(it -> it.failure().type()).containsExactly("OverQuota");

        kept.forEach(it -> decide(AdminRequest.Decide.Action.DISMISS, it.id()));
        decide(
                AdminRequest.Decide.Action.RETRY,
                world.kernel(0).parkedTurns().getFirst().id());
        world.settle();

        assertThat(world.kernel(0).parkedTurns()).isEmpty();
        assertThat(world.kernel(0).failures()).hasSize(20 - kept.size()).noneMatch(it -> it.object() == Names.NONE);
    }

    @Test
    void timersDoNotUseUpThatReserve() {
        fillWithTimers();

        Promise<Void> declined = archive.decline(page(0));
        archive.reject(page(0));
        world.run(Duration.ofSeconds(1));

        assertThat(declined.failure().orElseThrow().getMessage()).contains("not wanted");
        assertThat(world.kernel(0).parkedTurns()).isEmpty();
        assertThat(client.await(archive.write(1))).isEqualTo(page(1));
    }

    @Test
    void besideTimersTheReserveEndsAndADismissalFreesIt() {
        fillWithTimers();
        rejectVolumes(8);
        assertThat(world.kernel(0).failures()).hasSize(5);

        decide(
                AdminRequest.Decide.Action.DISMISS,
                world.kernel(0).failures().getFirst().id());
        retryParkedTurn();

        assertThat(world.kernel(0).failures()).hasSize(5);
        assertThat(world.kernel(0).parkedTurns()).map(it -> it.failure().type()).containsExactly("OverQuota");
    }

    @Test
    void aRestartGivesNoNewReserve() {
        limit("archive", QUOTA_BYTES);

        assertKeepsNoMoreAfterARestart();
    }

    @Test
    @ExpectedToFail(value = "each failed call searches only a page of the steps", withExceptions = AssertionError.class)
    void aRestartBesideManyTimersGivesNoNewReserve() {
        fillWithTimers();

        assertKeepsNoMoreAfterARestart();
    }

    private void assertKeepsNoMoreAfterARestart() {
        rejectVolumes(8);
        int kept = world.kernel(0).failures().size();
        world.losePower();
        world.heal();
        world.run(Duration.ofSeconds(30));

        retryParkedTurn();

        assertThat(world.kernel(0).failures()).hasSize(kept);
    }

    private void fillWithTimers() {
        IntStream.range(0, 10).forEach(_ -> client.await(archive.setReminders(LINES / 10)));
        limit("archive", QUOTA_BYTES);
    }

    private void rejectVolumes(int count) {
        for (int number = 0; number < count; number++) {
            archive.reject(volume(number));
            world.run(Duration.ofSeconds(1));
        }
    }

    private void retryParkedTurn() {
        decide(
                AdminRequest.Decide.Action.RETRY,
                world.kernel(0).parkedTurns().getFirst().id());
        world.run(Duration.ofSeconds(5));
    }

    @Test
    void tablesDoNotUseUpThatReserve() {
        IntStream.range(0, 10).forEach(number -> client.await(archive.file(number, volume(number))));
        limit("archive", QUOTA_BYTES);
        world.losePower();
        world.heal();

        archive.reject(page(0));
        world.settle();

        assertThat(world.kernel(0).parkedTurns()).isEmpty();
        assertThat(world.kernel(0).failures()).hasSize(1).noneMatch(it -> it.object() == Names.NONE);
    }

    @Test
    void aFullVatKeepsItsUnseenFailuresForARetry() {
        limit("archive", QUOTA_BYTES);
        IntStream.range(0, QUOTA_BYTES / PAGE_BYTES)
                .forEach(number -> client.await(archive.file(number, page(number))));
        List<Promise<Void>> unseen = new ArrayList<>();
        for (int number = 0; number < 10; number++) {
            unseen.add(archive.decline(page(number)));
            world.settle();
        }
        client.close();
        world.settle();

        List<Unobserved> failures = world.kernel(0).failures();
        assertThat(failures.stream().mapToLong(Unobserved::times).sum()).isEqualTo(unseen.size());
        assertThat(failures).filteredOn(it -> it.object() != Names.NONE).hasSameSizeAs(unseen);
    }

    @Test
    void aVatWhoseQuotaIsSetFarBelowItsSizeKeepsItsUnseenFailures() {
        IntStream.range(0, 20).forEach(number -> client.await(archive.file(number, page(number))));
        limit("archive", QUOTA_BYTES);
        world.losePower();
        world.heal();

        Promise<Void> unseen = archive.decline(page(0));
        world.settle();
        client.release(unseen);
        client.close();
        world.settle();

        assertThat(world.kernel(0).failures()).hasSize(1).noneMatch(it -> it.object() == Names.NONE);
    }

    @Test
    void aFullVatCanBeEmptiedInStepsThoughItKeepsVeryManyFailedCalls() {
        limit("archive", QUOTA_BYTES);
        IntStream.range(0, 5).forEach(number -> client.await(archive.file(number, page(number))));
        IntStream.range(0, 2000).forEach(_ -> archive.reject(new byte[200]));
        world.settle();

        client.await(archive.clearFrom(4));

        assertThat(world.kernel(0).parkedTurns()).isEmpty();
    }

    @Test
    void aStreamThatGrowsBehindALongInboxStopsAtTheQuotaAndNoSooner() {
        limit("archive", QUOTA_BYTES);

        List<Promise<Void>> appended = client.await(create("author").flood(archive));
        world.settle();

        assertThat(appended.stream().filter(Promise::succeeded).count() * LINE_BYTES)
                .isBetween(QUOTA_BYTES * 3L / 4, (long) QUOTA_BYTES);
    }

    @Test
    @ExpectedToFail(
            value = "a new leader does not know which links are on their way back",
            withExceptions = AssertionError.class)
    void aGrowingStreamStopsAtTheQuotaThoughItsKernelRestarts() {
        limit("archive", QUOTA_BYTES);
        turnTime = Duration.ofMillis(1);
        Promise<List<Promise<Void>>> appended = create("author").flood(archive);
        world.runUntil(() -> turns > LINES / 4);
        world.nodes().getFirst().crash();
        world.heal();
        world.settle();

        assertThat(client.await(appended).stream().filter(Promise::succeeded).count() * LINE_BYTES)
                .isLessThan(2L * QUOTA_BYTES);
    }

    @Test
    void aStreamThatItDoesNotKeepHasNoLimit() {
        limit("archive", QUOTA_BYTES);
        client.release(archive.append(page(0)));
        client.release(archive.append(page(1)));
        archive.forgetHead();

        List<Promise<Void>> appended = IntStream.range(0, PAGES)
                .mapToObj(number -> archive.append(page(number)))
                .toList();

        appended.forEach(client::await);
    }

    @Test
    @ExpectedToFail(
            value = "a result cannot be refused, and a vat may await any number of them",
            withExceptions = AssertionError.class)
    void resultsThatWereAskedForTogetherStopAtTheQuota() {
        Archive author = create("author");

        assertStaysNearItsQuota(round -> IntStream.range(0, round == 0 ? PAGES : 0)
                .forEach(number -> client.release(archive.order(number, author))));
    }

    @Test
    void aStreamThatGrowsInOneBatchStopsAtTheQuota() {
        assertStaysNearItsQuota(round -> IntStream.range(0, round == 0 ? PAGES : 0)
                .forEach(number -> client.release(archive.append(page(number)))));
    }

    @Test
    void keysCountTowardTheQuota() {
        assertStaysNearItsQuota(number -> IntStream.range(0, 10)
                .forEach(copy -> client.release(archive.index(number + "/" + copy + "x".repeat(3000)))));
    }

    @Test
    void aVatThatHadManyRowsBeforeItsQuotaIsWeighedWhileItChanges() {
        IntStream.range(1000, 3000).forEach(number -> client.release(archive.file(number, new byte[1])));
        world.settle();
        limit("archive", 2 * QUOTA_BYTES);
        for (int round = 0; round < 2; round++) {
            IntStream.range(1000, 3000).forEach(number -> client.release(archive.file(3999 - number, new byte[1])));
            world.run(Duration.ofMillis(5));
            world.losePower();
            world.heal();
        }
        IntStream.range(1000, 3000).forEach(number -> client.release(archive.file(3999 - number, new byte[11])));
        world.settle();

        List<Promise<Void>> filed = IntStream.range(0, 20)
                .mapToObj(number -> archive.file(number, page(number)))
                .toList();
        world.settle();

        // The small rows count as about 180 kB.
        assertThat(filed.stream().filter(Promise::succeeded)).hasSize(6);
    }

    @Test
    void aFullVatCanAnswerThoseWhoWaitInIt() {
        Promise<byte[]> awaited = archive.await(1);
        IntStream.range(0, 8).forEach(number -> client.await(archive.file(number, page(number))));
        limit("archive", QUOTA_BYTES);
        world.losePower();
        world.heal();

        client.await(archive.answer(1));

        assertThat(client.await(awaited)).isEqualTo(page(1));
    }

    @Test
    void aFullVatCanBeRead() {
        assertThat(client.await(fullShop().version())).startsWith("first");
    }

    @Test
    void aFullVatCanBeReadAfterAnUpgradeThatAddsAField() {
        Till shop = fullShop();
        client.await(client.frontDesk()
                .deploy("shop", ShopJars.SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS, Optional.empty()));

        Promise<String> version = shop.version();
        world.runUntil(version::isSettled);

        assertThat(version.failure()).isEmpty();
        assertThat(version.get()).isEqualTo("second");
    }

    private void assertStaysNearItsQuota(IntConsumer addPage) {
        assertStaysNear(QUOTA_BYTES, addPage);
    }

    private void assertStaysNear(int quotaBytes, IntConsumer addPage) {
        limit("archive", quotaBytes);
        long bytesBefore = storedBytes();
        for (int number = 0; number < PAGES; number++) {
            addPage.accept(number);
            world.run(Duration.ofSeconds(1));
        }

        assertThat(storedBytes() - bytesBefore).isLessThan(2L * quotaBytes);
    }

    private void decide(AdminRequest.Decide.Action action, long id) {
        var request = new AdminRequest.Decide(0, action, new long[] {id}, "", id);
        assertThat(world.await(world.operator("east").ask(request))).isEqualTo(new AdminReply.Decided(1));
    }

    private static byte[] volume(int number) {
        return Arrays.copyOf(page(number), VOLUME_BYTES);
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
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Limit(new Quota(vat, bytes)))))
                .expect(AdminReply.Done.class);
        assertThat(world.await(world.operator("east").awaitMap(Duration.ofSeconds(10))))
                .isEmpty();
    }

    private static byte[] page(int number) {
        byte[] page = new byte[PAGE_BYTES];
        new SplittableRandom(number).nextBytes(page);
        return page;
    }
}
