package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Feed;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The values of the settled promises in a feed's entries travel with each page. */
class FeedOfPromisesTest {
    private static final int RECEIPT_BYTES = 900_000;

    /** Together they are more than one answer can hold. */
    private static final int RECEIPTS = 40;

    private static final int REFUSAL_CHARS = 3_900;

    record Posting(List<Promise<byte[]>> receipts) {}

    interface Hub extends Remote {
        Promise<Void> post(int receipts);

        Promise<Void> postRefused(int receipts);

        Promise<byte[]> print();

        Promise<byte[]> refuse();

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
                    new Posting(Stream.generate(self::refuse).limit(receipts).toList()));
            return Promise.done();
        }

        @Override
        public Promise<byte[]> refuse() {
            throw new Refusal("x".repeat(REFUSAL_CHARS));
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
    void soCanOneEntryWhosePromisesAreLargerThanAnAnswer(boolean isReadInAStep) {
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
        assertThat(client.await(hub.postings(page.getFirst().position()))).hasSize(1);
        client.await(client.end("hub"));
        client.close();
        world.assertTablesEmpty();
    }

    /** The control for the next. */
    @Test
    void anEntryWhosePromisesHaveFailedCanBeRead() {
        assertReadable(100);
    }

    @Test
    @ExpectedToFail("failed promises travel with their entry, and no answer can hold these texts")
    void soItCanThoughTheirTextsAreLargerThanAnAnswer() {
        assertReadable(9_000);
    }

    private void assertReadable(int refusals) {
        client.await(hub.postRefused(refusals));
        world.settle();

        List<Feed.Entry<Posting>> page = client.await(hub.postings(Feed.Position.START));

        assertThat(page.getFirst().item().receipts()).hasSize(refusals);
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
