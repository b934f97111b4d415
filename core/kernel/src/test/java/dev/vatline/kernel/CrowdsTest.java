package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Act;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Very many vats, each of them light, fill a queue that they share with Ann. */
@Tag("long")
class CrowdsTest {
    private Script script = new Script();
    private int done;

    @Test
    void aLaterTimerPassesThoseOfManyVatsAtOneInstant() {
        long dueMillis = armCrowd(3000, 0);
        script.on("nap", play -> setTimer(play, "woke", dueMillis + 1));
        script.client.ask(script.vat("ann", 1), "nap");
        script.rig.machines.get(1).crawl();

        script.rig.clock.runUntil("she woke", () -> !script.seen.isEmpty());

        assertThat(done).isLessThan(400);
        script.rig.clock.runUntil("all had fired", () -> done == 3000);
        script.finish();
    }

    @Test
    void aCrowdThatIsSpreadOverManyInstantsDoesNotAllWakeAtOnce() {
        armCrowd(12_000, 100);
        script.rig.machines.get(1).crawl();

        script.rig.clock.runUntil("many had fired", () -> done > 1000);

        assertThat(script.kernel(1).census().heldFrames()).as("unread mail").isLessThan(4096);
    }

    @Test
    void timersThatAnOutageHasMadeOverdueDoNotAllWakeAtOnce() {
        armCrowd(3000, 3000);
        script.rig.machines.get(1).crawl();
        script.rig.machines.get(1).crash(30_000);

        script.rig.clock.runUntil("many had fired", () -> done > 1000);

        assertThat(script.kernel(1).census().heldFrames()).as("unread mail").isLessThan(400);
        script.rig.clock.runUntil("all had fired", () -> done == 3000);
    }

    @Test
    void aNewTimerPassesThoseThatAnOutageHasMadeOverdue() {
        long dueMillis = armCrowd(3000, 3000);
        script.on("nap", play -> setTimer(play, "woke", dueMillis + 15_500));
        script.client.ask(script.vat("ann", 1), "nap");
        script.rig.machines.get(1).crawl();
        script.rig.machines.get(1).crash(30_000);

        script.rig.clock.runUntil("she woke", () -> !script.seen.isEmpty());

        assertThat(done).isLessThan(1500);
    }

    @Test
    void aBusyVatKeepsAFairShareBesideACrowdOfTimers() {
        armCrowd(3000, 0);
        int[] rounds = {0};
        script.on("spin", play -> {
            rounds[0]++;
            play.tell(play.self(), "spin");
        });
        long ann = script.vat("ann", 1);
        script.rig.machines.get(1).crawl();
        script.rig.clock.runUntil("the crowd had begun", () -> done > 500);
        script.client.tell(ann, "spin");

        script.rig.clock.runUntil("most had fired", () -> done > 2500);

        assertThat(rounds[0]).isBetween(200, 20_000);
    }

    @Test
    void atVersionFiveACrowdOfTimersWritesNoNewRows() {
        script = new Script(Settings.DEFAULT, 3, Versions.V5);
        armCrowd(300, 0);

        assertThat(script.rig.machines.get(1).rows.all()).noneMatch(row -> row.key()[0] == Space.CROWDED_ALARMS.code());
        script.rig.clock.runUntil("all had fired", () -> done == 300);
    }

    @Test
    void aCallPassesThoseOfManyPayersToOneAccount() {
        assertThatACallPassesPayersOf(1);
    }

    @Test
    @ExpectedToFail(value = "neither a sender nor a target is heavy", withExceptions = AssertionError.class)
    void aCallPassesThoseOfManyPayersToManyAccounts() {
        assertThatACallPassesPayersOf(100);
    }

    private void assertThatACallPassesPayersOf(int count) {
        script = new Script(Settings.DEFAULT.withChunkBytes(16 << 10));
        int payers = 1000;
        List<Long> accounts = IntStream.range(0, count)
                .mapToObj(number -> script.vat("account" + number, 2))
                .toList();
        long bob = script.vat("bob", 2);
        long ann = script.vat("ann", 1);
        script.on("pay", play -> {
            long result = play.call(play.argument(0), value("deposit"));
            play.tell(result, "followed");
            IntStream.range(0, 5).forEach(_ -> play.tell(play.argument(0), "deposit"));
        });
        script.on("deposit", play -> {
            done++;
            play.returns(play.self());
        });
        script.on("followed", _ -> {});
        script.on("call", play -> play.tell(play.argument(0), "light"));
        List<Long> all = vats("payer", payers);
        script.rig.network.freeze(1, 2, 3_000);
        IntStream.range(0, payers)
                .forEach(payer -> script.client.tell(all.get(payer), "pay", accounts.get(payer % count)));
        script.rig.clock.runFor(1_000);
        script.client.ask(ann, "call", bob);

        long[] mostHeld = {0};
        script.rig.clock.runUntil("hers had come", () -> {
            mostHeld[0] = Math.max(mostHeld[0], script.kernel(2).census().heldFrames());
            return !script.seen.isEmpty();
        });

        assertThat(done).isLessThan(payers);
        assertThat(mostHeld[0]).as("frames at the gate and in inboxes").isLessThan(payers);
        script.rig.clock.runUntil("all had come", () -> done == 6 * payers);
        script.finish();
    }

    /** The payers' timers alone are more work than their kernel's budget for grants. */
    @Test
    void answersDoNotPileUpBehindTheNewWorkOfAnOverloadedKernel() {
        script = new Script(Settings.DEFAULT.withChunkBytes(4 << 10));
        long account = script.vat("account", 2);
        script.on("deposit", _ -> done++);
        script.on("answered", _ -> {});
        script.on("start", play -> IntStream.range(0, 10).forEach(_ -> setTimer(play, "tick", 1, play.argument(0))));
        script.on("tick", play -> {
            IntStream.range(0, 10)
                    .forEach(_ -> play.await(play.call(play.argument(0), value("deposit")), value("answered")));
            setTimer(play, "tick", 1, play.argument(0));
        });
        Machine source = script.rig.machines.get(1);
        List<Long> payers = vats("payer", 40);
        source.crawl();
        payers.forEach(payer -> script.client.tell(payer, "start", account));

        script.rig.clock.runFor(20_000);

        assertThat(done).isGreaterThan(10_000);
        assertThat(script.kernel(2).census().unacknowledgedFrames()).isLessThan(2_000);
    }

    /** Gives each of so many vats one timer, within so many milliseconds of the time that it returns. */
    private long armCrowd(int vats, int spreadMillis) {
        List<Long> crowd = vats("sleeper", vats);
        long dueMillis = (script.rig.clock.wallMillis() + 20_000) / 128 * 128;
        script.on("arm", play -> setTimer(play, "due", dueMillis + play.number() % (spreadMillis + 1)));
        script.on("due", _ -> done++);
        IntStream.range(0, vats).forEach(number -> script.client.tell(crowd.get(number), "arm " + number));
        script.rig.clock.runFor(5_000);
        return dueMillis;
    }

    private List<Long> vats(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> script.vat(prefix + number, 1))
                .toList();
    }

    private static void setTimer(Play play, String word, long dueMillis, long... references) {
        long id = play.delivery.fresh(Names.Kind.RECORD);
        play.act(new Act.Await(id, play.self(), value(word, references), new long[0], 1, dueMillis));
    }
}
