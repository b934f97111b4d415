package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.SavedSizes;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The counters of what a vat has saved. Every recount also compares them with the rows, in all other tests. */
class SavedSizesTest {
    private static final Value ROW = padded("row", 100);

    private final Script script = new Script();
    private final long ann = script.vat("ann", 1);
    private final Machine machine = script.rig.machines.get(1);

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aFewRowsAreCountedExactly() {
        long bytesBefore = sizes().bytes();
        put(0, 40, value("short"));
        put(20, 50, ROW);
        put(0, 20, null);

        assertThat(sizes().tableRows()).isEqualTo(30);
        assertThat(sizes().bytes() - bytesBefore).isEqualTo(30L * ROW.sizeBytes());
        assertThat(sizes().isEstimate()).isFalse();
    }

    @Test
    void rowsThatAreWrittenUnreadAreEstimatedWithoutDrift() {
        put(0, 10_000, ROW);
        SavedSizes.Totals first = sizes();
        put(5_000, 15_000, ROW);
        put(10_000, 20_000, null);

        assertThat(first.isEstimate()).isTrue();
        assertThat(first.tableRows()).isCloseTo(10_000, withinPercentage(10));
        assertThat(first.bytes()).isCloseTo(10_000L * ROW.sizeBytes(), withinPercentage(10));
        assertThat(sizes()).isEqualTo(first);
    }

    private void put(int from, int to, Value row) {
        for (int start = from; start < to; start += 1000) {
            IntStream keys = IntStream.range(start, Math.min(to, start + 1000));
            int[] batch = keys.toArray();
            script.on("put", play -> IntStream.of(batch).forEach(key -> play.act(new Act.Put(ann, key(key), row))));
            script.client.ask(ann, "put");
        }
    }

    private SavedSizes.Totals sizes() {
        script.settle();
        return ((Fact.Sizes) machine.kernel()
                        .examine(Query.of(Range.all(Space.SAVED_SIZES)))
                        .facts()
                        .getFirst())
                .totals();
    }

    private static byte[] key(int number) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }
}
