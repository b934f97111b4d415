package dev.vatline.kernel.order;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Act;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ann keeps Carol's account. She opens it, and later gives it to Bob, whose transfer must come second. */
class FenceNotesTest {
    private static final long FROZEN_MILLIS = 20_000;

    private static final int LOTS = 12;
    private static final int LOT = 1_000;

    private Script script = new Script();
    private long ann;
    private long bob;
    private long carol;

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aSendWritesANoteAndNoEntryAndTheNoteGoesOnceTheFrameHasPassed() {
        start(1000, Versions.V6);
        List<String> before = annsEntries();

        openUnheard();
        assertThat(notes()).hasSize(1);
        assertThat(annsEntries()).isEqualTo(before);

        script.rig.clock.runFor(FROZEN_MILLIS);
        script.settle();
        assertThat(notes()).isEmpty();
    }

    @Test
    void aSurveyReadsTheFenceFromItsNote() {
        start(1000, Versions.V6);
        openUnheard();

        List<Integer> senders = new ArrayList<>();
        FenceNotes.forEachEntry(annsMachine().rows, (key, entry) -> {
            if (key.minor() == carol) {
                LongStream.of(entry.handle.followed()).forEach(position -> senders.add(Position.sender(position)));
            }
        });
        assertThat(senders).containsExactly(1);
    }

    @Test
    void aKernelAtVersionFiveWritesNoNote() {
        start(1000, Versions.V6 - 1);
        List<String> before = annsEntries();

        openUnheard();
        assertThat(notes()).isEmpty();
        assertThat(annsEntries()).isNotEqualTo(before);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "0, 0, 1", "1000, 0, 1", "1000, 0, 2", "0, 5000, 0", "0, 5000, 1", "1000, 5000, 2"})
    void theTransferFollowsTheOpeningWhateverAnnsKernelForgets(int cachedRows, long waitMillis, int crashes) {
        start(cachedRows, Versions.V6);
        openUnheard();
        for (int crash = 0; crash < crashes; crash++) {
            commitAfter(waitMillis);
            annsMachine().crash(10);
        }
        commitAfter(waitMillis);
        assertThat(notes()).hasSize(waitMillis == 0 ? 1 : 0);

        script.client.tell(ann, "give", bob);
        script.rig.clock.runFor(2 * FROZEN_MILLIS);
        assertThat(script.seen).containsExactly("open", "transfer");
    }

    @Test
    void theTransferFollowsTheOpeningThoughAnnMovesRightAfterACrash() {
        start(1000, Versions.V6);
        openUnheard();
        annsMachine().crash(10);
        long moved = script.move(ann, 1, 0);
        script.rig.clock.runFor(1_000);

        script.client.tell(ann, "give", bob);
        script.rig.clock.runFor(2 * FROZEN_MILLIS);
        assertThat(script.seen).containsExactly("open", "transfer");
        script.client.await(moved);
        script.client.await(script.move(ann, 0, 1));
    }

    @Test
    void aNoteDoesNotReplaceTheLaterFenceOfAnEntryThatWasWrittenWhole() {
        start(1000, Versions.V6);
        script.on("mention", play -> {
            long[] often = LongStream.range(0, 2_000).map(_ -> carol).toArray();
            play.act(new Act.Put(ann, new byte[] {1}, value("row", often)));
            play.tell(carol, "second");
        });
        List<byte[]> lost = script.rig.network.capture(2, 1);
        script.client.ask(ann, "start");
        script.rig.clock.runFor(200);
        script.rig.network.freeze(1, 2, FROZEN_MILLIS);
        script.client.ask(ann, "mention");
        assertThat(notes()).isNotEmpty();
        annsMachine().crash(10);
        script.rig.clock.runFor(200);

        script.client.tell(ann, "give", bob);
        script.rig.clock.runFor(1_000);
        script.rig.network.release(2, 1);
        script.rig.clock.runFor(2 * FROZEN_MILLIS);
        assertThat(lost).isNotEmpty();
        assertThat(script.seen).containsExactly("open", "second", "transfer");
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 3000", "100000, 3000"})
    void moreFencesThanTheNotesMayHoldAllOutlastACrash(int cachedRows, long waitMillis) {
        start(cachedRows, Versions.V6);
        List<long[]> lots = new ArrayList<>();
        script.on("make", play -> {
            long[] made = LongStream.range(0, LOT).map(_ -> play.makeObject()).toArray();
            play.tell(play.argument(0), "hold", made);
        });
        script.on("hold", play -> {
            lots.add(play.delivery.message().references());
            play.act(new Act.Put(ann, new byte[] {(byte) lots.size()}, value("row", lots.getLast())));
        });
        script.on("each", play -> LongStream.of(lots.get(play.number())).forEach(object -> play.tell(object, "idle")));
        for (int lot = 0; lot < LOTS; lot++) {
            script.client.ask(carol, "make", ann);
        }
        script.settle();

        script.rig.network.freeze(1, 2, FROZEN_MILLIS);
        for (int lot = 0; lot < LOTS; lot++) {
            script.client.ask(ann, "each " + lot);
        }
        assertThat(notes()).hasSizeBetween(1, LOTS - 1);
        annsMachine().crash(10);
        commitAfter(100);
        commitAfter(waitMillis);

        int[] fenced = {0};
        FenceNotes.forEachEntry(annsMachine().rows, (key, entry) -> {
            fenced[0] += entry.handle.home == 2 && entry.handle.followed().length > 0 ? 1 : 0;
        });
        assertThat(fenced[0]).isEqualTo(LOTS * LOT);
        script.rig.clock.runFor(2 * FROZEN_MILLIS);
    }

    private void start(int cachedRows, int version) {
        script = new Script(new Settings(cachedRows, 100, 900, 600_000, 600_000, 600_000), 3, version);
        ann = script.vat("ann", 1);
        bob = script.vat("bob", 0);
        carol = script.vat("carol", 2);
        script.on("keep", play -> play.act(new Act.Save(ann, value("state", play.argument(0)))));
        script.on("start", play -> play.tell(carol, "open"));
        script.on("give", play -> play.tell(play.argument(0), "take", carol));
        script.on("take", play -> play.tell(play.argument(0), "transfer"));
        script.on("idle", _ -> {});
        script.client.ask(ann, "keep", carol);
        script.settle();
    }

    private void openUnheard() {
        script.rig.network.freeze(1, 2, FROZEN_MILLIS);
        script.client.ask(ann, "start");
    }

    private void commitAfter(long millis) {
        script.rig.clock.runFor(millis);
        script.client.ask(ann, "idle");
    }

    private Machine annsMachine() {
        return script.rig.machines.get(1);
    }

    private List<Key> notes() {
        List<Key> keys = new ArrayList<>();
        Space.FENCE_NOTES.forEach(annsMachine().rows, (key, _) -> keys.add(key));
        return keys;
    }

    private List<String> annsEntries() {
        List<String> rows = new ArrayList<>();
        Space.ENTRIES.forEach(annsMachine().rows, (key, in) -> {
            if (key.minor() == carol) {
                rows.add(HexFormat.of().formatHex(in.array()));
            }
        });
        return rows;
    }
}
