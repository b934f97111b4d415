package dev.vatline.runtime.vat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Durable;
import dev.vatline.api.Feed;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A feed takes no entry that an answer could not hold. */
class FeedLimitTest {
    record Batch(List<Promise<Object>> results) {}

    interface Hub extends Remote {
        void post(List<Promise<Object>> results);
    }

    static final class Batches extends Durable<Void> implements Hub {
        private final Table<Long, Feed.Slot<Batch>> batches = table();

        @Override
        public void post(List<Promise<Object>> results) {
            Feed.append(batches, new Batch(results));
        }
    }

    private final Bench bench = new Bench(delivery ->
            new TurnRunner(new TurnScope(delivery), Code.of(getClass().getClassLoader())).run(_ -> null));
    private final long hub = bench.create(Batches.class.getName());

    @ParameterizedTest
    @CsvSource({"OBJECT, 200000", "PROMISE, 50000"})
    void anEntryWithTooManyReferencesIsRefused(Names.Kind kind, int most) {
        assertThat(post(kind, most).outcome()).isEqualTo(Outcome.Data.NOTHING);

        Turn refused = post(kind, most + 1);

        assertThat(refused.outcome().toString()).contains("a feed's entry can have at most");
        assertThat(refused.acts()).isEmpty();
    }

    private Turn post(Names.Kind kind, int references) {
        List<Promise<Object>> results = LongStream.rangeClosed(1, references)
                .mapToObj(serial -> bench.reference(Names.of(7, serial, kind)))
                .toList();
        return bench.call(hub, "post", results);
    }
}
