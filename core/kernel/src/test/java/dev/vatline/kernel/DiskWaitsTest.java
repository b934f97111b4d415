package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.RowFetcher;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.rig.Wording;
import dev.vatline.wire.Act;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskWaitsTest {
    private static final int ROWS = 200;

    private final Script script = new Script();

    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);
    private final Set<ByteBuffer> cached = new HashSet<>();
    private final List<Runnable> underWay = new ArrayList<>();
    private int runs;

    /** The rows are too large for the kernel's own cache. */
    @BeforeEach
    void fillATableAndForgetIt() {
        script.on(
                "fill",
                play -> IntStream.range(0, ROWS)
                        .forEach(row -> play.act(new Act.Put(play.self(), key(row), Wording.value("x".repeat(300))))));
        script.on("read", play -> report(play, isThere(play, play.number()) ? "found " + play.number() : "missing"));
        script.client.tell(ann, "fill");
        script.settle();
        script.rig
                .machines
                .get(1)
                .use(kernel -> kernel.heed(new Pressure() {
                    @Override
                    public RowFetcher rowFetcher() {
                        return new Disk();
                    }
                }));
    }

    @ParameterizedTest
    @ValueSource(strings = {"fetch", "crash", "move"})
    void onlyItsVatWaitsForARowAndItsCallsThenRunOnceAndInOrder(String ending) {
        long neighbour = script.vat("neighbour", 1);
        script.on("pass", play -> play.tell(play.argument(0), "passed"));
        script.client.tell(ann, "read 1", bob);
        script.client.tell(ann, "pass", bob);
        script.client.tell(ann, "read 2", bob);
        script.client.tell(neighbour, "meanwhile");
        script.rig.clock.runFor(2000);
        assertThat(script.seen).containsExactly("meanwhile");

        switch (ending) {
            case "crash" -> script.rig.machines.get(1).crash(10);
            case "move" -> script.client.await(script.move(ann, 1, 0));
            default -> fetchAll();
        }
        script.settle();
        assertThat(script.seen).containsExactly("meanwhile", "found 1", "passed", "found 2");
        if (ending.equals("move")) {
            script.client.await(script.move(ann, 0, 1));
            fetchAll();
        }
        script.finish();
    }

    @Test
    void aTurnWithManyRowsWaitsOnceForAllOfThem() {
        script.on(
                "all",
                play -> report(
                        play,
                        "found "
                                + IntStream.range(0, ROWS)
                                        .filter(row -> isThere(play, row))
                                        .count()));
        script.client.tell(ann, "all", bob);
        script.rig.clock.runFor(1000);
        assertThat(underWay).hasSize(32);
        fetchAll();
        assertThat(script.seen).containsExactly("found " + ROWS);
        assertThat(runs).as("its first try, its scout, and itself").isEqualTo(3);
    }

    @Test
    void theRowsOfCallsThatWaitAreFetchedTogether() {
        IntStream.range(0, ROWS).forEach(row -> script.client.tell(ann, "read " + row, bob));
        script.rig.clock.runFor(1000);
        assertThat(fetchAll()).as("round trips to the disk").isLessThan(10);
        assertThat(script.seen)
                .isEqualTo(
                        IntStream.range(0, ROWS).mapToObj(row -> "found " + row).toList());
    }

    @Test
    void aTurnWhoseRowsLeadToEachOtherWaitsThreeTimesAndThenReadsThemItself() {
        script.on(
                "follow",
                play -> report(
                        play,
                        "found "
                                + IntStream.range(0, ROWS)
                                        .takeWhile(row -> isThere(play, row))
                                        .count()));
        script.client.tell(ann, "follow", bob);
        script.rig.clock.runFor(1000);
        assertThat(fetchAll()).isEqualTo(3);
        assertThat(script.seen).containsExactly("found " + ROWS);
        assertThat(runs).isEqualTo(7);
    }

    @Test
    void aTrustedTurnRunsOnceThoughItsRowsAreOnTheDisk() {
        script.on("post", play -> {
            play.delivery.noteTrusted();
            report(play, isThere(play, 0) ? "found" : "missing");
            play.act(new Act.Put(play.self(), key(1), Wording.value("posted")));
        });
        script.client.tell(ann, "post", bob);
        script.rig.clock.runFor(1000);
        assertThat(fetchAll()).isZero();
        assertThat(script.seen).containsExactly("found");
        assertThat(runs).isEqualTo(1);
    }

    private boolean isThere(Play play, int row) {
        runs += row == 0 ? 1 : 0;
        return play.delivery.row(key(row)) != null;
    }

    private static void report(Play play, String text) {
        play.tell(play.argument(0), text);
    }

    private static byte[] key(int row) {
        return new byte[] {(byte) row};
    }

    /** Returns how often the kernel had to wait. */
    private int fetchAll() {
        int rounds = 0;
        for (; !underWay.isEmpty(); rounds++) {
            List<Runnable> ended = List.copyOf(underWay);
            underWay.clear();
            script.rig.machines.get(1).use(_ -> ended.forEach(Runnable::run));
            script.rig.clock.runFor(200);
        }
        return rounds;
    }

    private final class Disk implements RowFetcher {
        @Override
        public boolean isSlow() {
            return true;
        }

        @Override
        public boolean isAtHand(Read read) {
            return cached.contains(ByteBuffer.wrap(read.from()));
        }

        @Override
        public void fetch(List<Read> reads, Runnable then) {
            underWay.add(() -> {
                reads.forEach(read -> cached.add(ByteBuffer.wrap(read.from())));
                then.run();
            });
        }
    }
}
