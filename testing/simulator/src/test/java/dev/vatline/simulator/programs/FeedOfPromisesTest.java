package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Feed;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The values of the settled promises in a feed's entries travel with each page. */
class FeedOfPromisesTest {
    private static final int RECEIPT_BYTES = 900_000;

    /** Together they are more than one answer can hold. */
    private static final int RECEIPTS = 40;

    private static final int REFUSAL_CHARS = 3_900;
    private static final int SLIP_BYTES = 1_400;

    record Posting(List<Promise<byte[]>> receipts) {}

    interface Hub extends Remote {
        Promise<Void> post(int receipts);

        Promise<Void> postRefused(int receipts);

        Promise<Void> postSlips(int slips);

        /** Makes the first entry larger than {@code append} allows, as the second release could. */
        Promise<Void> addSlips(int slips);

        Promise<byte[]> print();

        Promise<byte[]> slip();

        Promise<byte[]> refuse(int number);

        Promise<List<Feed.Entry<Posting>>> postings(Feed.Position after);

        Promise<List<Feed.Entry<Posting>>> postingsLater(Feed.Position after);
    }

    interface Steps {
        Promise<List<Feed.Entry<Posting>>> postings(Feed.Position after);
    }

    static final class Postings extends Durable<Steps> implements Hub, Steps {
        private byte printed;
        private final Table<Long, Feed.Slot<Posting>> postings = table();

        @Override
        public Promise<Void> post(int receipts) {
            List<Promise<byte[]>> asked = new ArrayList<>();
            while (asked.size() < receipts) {
                asked.add(export(Hub.class, this).print());
            }
            Feed.append(postings, new Posting(asked));
            return Promise.done();
        }

        @Override
        public Promise<Void> postRefused(int receipts) {
            Hub self = export(Hub.class, this);
            Feed.append(
                    postings,
                    new Posting(IntStream.rangeClosed(1, receipts)
                            .mapToObj(self::refuse)
                            .toList()));
            return Promise.done();
        }

        @Override
        public Promise<Void> postSlips(int slips) {
            Hub self = export(Hub.class, this);
            Feed.append(
                    postings,
                    new Posting(Stream.generate(self::slip).limit(slips).toList()));
            return Promise.done();
        }

        @Override
        public Promise<Void> addSlips(int slips) {
            Feed.Entry<Posting> first = postings.get(1L).entry().orElseThrow();
            var more = Stream.generate(export(Hub.class, this)::slip).limit(slips);
            var larger = new Posting(
                    Stream.concat(first.item().receipts().stream(), more).toList());
            postings.put(
                    1L, new Feed.Slot<>(Optional.empty(), Optional.of(new Feed.Entry<>(first.position(), larger))));
            return Promise.done();
        }

        @Override
        public Promise<byte[]> slip() {
            return Promise.of(new byte[SLIP_BYTES]);
        }

        @Override
        public Promise<byte[]> refuse(int number) {
            throw new Refusal(refusal(number));
        }

        @Override
        public Promise<byte[]> print() {
            byte[] receipt = new byte[RECEIPT_BYTES];
            receipt[0] = ++printed;
            return Promise.of(receipt);
        }

        @Override
        public Promise<List<Feed.Entry<Posting>>> postingsLater(Feed.Position after) {
            return later().postings(after);
        }

        @Override
        public Promise<List<Feed.Entry<Posting>>> postings(Feed.Position after) {
            return Feed.read(postings, after);
        }
    }

    private final World world =
            World.plan().regions("east").nodesPerRegion(1).replicas(1).start();
    private final Client client = world.client("east");
    private final Hub hub = client.await(client.create("hub", Hub.class, Blueprint.of(Postings.class)));

    @Test
    void aBacklogCanBeRead() {
        for (int i = 0; i < RECEIPTS; i++) {
            client.await(hub.post(1));
        }
        world.settle();

        for (Feed.Position position = Feed.Position.START; position.number() < RECEIPTS; ) {
            for (Feed.Entry<Posting> entry : client.await(hub.postings(position))) {
                assertThat(entry.position().number()).isEqualTo(position.number() + 1);
                assertThat(client.await(entry.item().receipts().getFirst())).hasSize(RECEIPT_BYTES);
                position = entry.position();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEntryWhosePromisesAreLargerThanAnAnswerCanBeRead(boolean isReadInAStep) {
        client.await(hub.post(RECEIPTS));
        client.await(hub.post(1));
        world.settle();

        List<Feed.Entry<Posting>> page = client.await(
                isReadInAStep ? hub.postingsLater(Feed.Position.START) : hub.postings(Feed.Position.START));

        assertThat(page).hasSize(1);
        List<Promise<byte[]>> receipts = page.getFirst().item().receipts();
        assertThat(receipts).hasSize(RECEIPTS);
        for (int i = 0; i < RECEIPTS; i++) {
            assertThat(client.await(receipts.get(i))).hasSize(RECEIPT_BYTES).startsWith(i + 1);
        }
        assertEndsCleanly(page);
    }

    @ParameterizedTest
    @CsvSource({"300, false", "9000, true", "13000, false"})
    void anEntryWhosePromisesHaveFailedCanBeReadWhateverTheirTexts(int refusals, boolean isReadInAStep) {
        client.await(hub.postRefused(refusals));
        client.await(hub.post(1));
        world.settle();

        List<Feed.Entry<Posting>> page = client.await(
                isReadInAStep ? hub.postingsLater(Feed.Position.START) : hub.postings(Feed.Position.START));

        List<Promise<byte[]>> receipts = page.getFirst().item().receipts();
        assertThat(receipts).hasSize(refusals);
        for (int i = 0; i < refusals; i++) {
            Promise<byte[]> receipt = receipts.get(i);
            Failure failure = catchThrowableOfType(Failure.class, () -> client.await(receipt));
            assertThat(failure.certainty()).isEqualTo(Failure.Certainty.THREW);
            assertThat(failure.message()).isEqualTo(refusal(i + 1));
        }
        assertEndsCleanly(page);
    }

    @Test
    @ExpectedToFail(value = "one read replaces at most 50,000 promises", withExceptions = Failure.class)
    void anEntryThatTheSecondReleaseSavedWithOverFiftyThousandPromisesCanBeRead() {
        client.await(hub.postSlips(37_000));
        client.await(hub.addSlips(37_000));
        world.settle();

        assertThat(client.await(hub.postings(Feed.Position.START))).hasSize(1);
    }

    @Test
    void anEntryWithTensOfThousandsOfPromisesCanBeRead() {
        int slips = 50_000;
        client.await(hub.postSlips(slips));
        client.await(hub.post(1));
        world.settle();

        List<Feed.Entry<Posting>> page = client.await(hub.postings(Feed.Position.START));

        assertThat(page.getFirst().item().receipts())
                .hasSize(slips)
                .allMatch(slip -> client.await(slip).length == SLIP_BYTES);
        assertEndsCleanly(page);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEntrysOutcomesFollowThoughTheEntryIsAcknowledgedAndItsVatMovesOrRestarts(boolean moves) {
        World two = World.plan().regions("east").nodesPerRegion(2).replicas(1).start();
        Client reader = two.client("east");
        Hub far = reader.await(
                reader.create("hub", Hub.class, Blueprint.of(Postings.class).onKernel(1 - reader.kernel())));
        reader.await(far.postRefused(9_000));
        two.settle();

        Feed.Entry<Posting> entry =
                reader.await(far.postings(Feed.Position.START)).getFirst();
        assertThat(entry.item().receipts().getLast().isSettled()).isFalse();
        var _ = far.postings(entry.position());
        if (moves) {
            reader.await(reader.frontDesk().move(Move.to("hub", reader.kernel(), Move.Authority.FORCED)));
        } else {
            two.nodeOf("hub").restart();
        }

        assertThat(entry.item().receipts())
                .allMatch(receipt -> catchThrowableOfType(Failure.class, () -> reader.await(receipt))
                        .message()
                        .endsWith("x"));
    }

    @Test
    void anEntryThatWouldFillTheHeapSaysSoAndStays() {
        World small = World.plan()
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .settings(Settings.DEFAULT.with(Caps.DEFAULT.forHeap(256 << 20, 1)))
                .start();
        Client reader = small.client("east");
        Hub heavy = reader.await(reader.create("hub", Hub.class, Blueprint.of(Postings.class)));
        reader.await(heavy.postRefused(9_000));
        small.settle();

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> reader.await(heavy.postings(Feed.Position.START)))
                    .hasMessageContaining("needs a larger heap");
        }
    }

    private static String refusal(int number) {
        return number + "x".repeat(REFUSAL_CHARS);
    }

    /** The consumer has seen every failure, so none is left for the operator. */
    private void assertEndsCleanly(List<Feed.Entry<Posting>> page) {
        assertThat(client.await(hub.postings(page.getFirst().position()))).hasSize(1);
        client.await(client.end("hub"));
        client.close();
        world.assertTablesEmpty();
    }

    @Test
    void anEntryThatFitsKeepsItsOwnPromises() {
        client.await(hub.post(RECEIPTS / 2));
        world.settle();

        List<Feed.Entry<Posting>> page = client.await(hub.postings(Feed.Position.START));

        assertThat(page.getFirst().item().receipts()).allMatch(Promise::isSettled);
        assertThat(client.await(hub.postings(Feed.Position.START))).isEqualTo(page);
    }
}
