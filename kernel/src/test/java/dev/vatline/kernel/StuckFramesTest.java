package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Kernel 2 cannot reach the bank's, and calls that follow one of its calls wait at the gate there. */
class StuckFramesTest {
    private final Script script = new Script();
    private final Caller client = script.client;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void otherEntriesOfTheLinkRetireAndTheStuckOneKeepsItsOrder(int bankKernel) {
        tradeDuringACut(bankKernel, 0);
    }

    @Test
    @ExpectedToFail("a link lists only 256 stuck targets, and nothing after them is known to have passed")
    void theyAlsoRetireBehindManyStuckTargets() {
        tradeDuringACut(1, 300);
    }

    private void tradeDuringACut(int bankKernel, int moreTargets) {
        long trader = script.vat("trader", 0);
        long bank = script.vat("bank", bankKernel);
        long account = script.vat("account", bankKernel);
        long absent = script.vat("absent", 2);
        script.on("introduce", play -> {
            play.tell(play.argument(0), "open");
            play.tell(play.argument(1), "pass", play.argument(0), play.argument(2));
        });
        script.on("pass", play -> play.tell(play.argument(1), "deposit", play.argument(0)));
        script.on("deposit", play -> play.tell(play.argument(0), "first"));
        script.on("again", play -> play.tell(play.argument(0), "second"));
        script.on("child", play -> play.returns(play.makeObject()));
        script.on("nothing", _ -> {});
        for (String word : List.of("open", "first")) {
            script.on(word, play -> script.seen.addAll(play.self() == account ? List.of(word) : List.of()));
        }
        script.on("trade", play -> {
            long child = play.call(play.argument(0), value("child"));
            play.tell(child, "nothing");
            play.returns(play.call(play.argument(0), value("nothing", child)));
        });
        long messenger = script.vat("messenger", 1 - bankKernel);
        long[] others = LongStream.range(0, moreTargets)
                .map(_ -> client.ask(bank, "child").references()[0])
                .toArray();
        script.settle();
        script.rig.network.freeze(2, bankKernel, 120_000);
        client.tell(absent, "introduce", account, messenger, trader);
        Arrays.stream(others).forEach(other -> client.tell(absent, "introduce", other, messenger, trader));
        script.rig.clock.runFor(5000);
        long entriesBefore = entries();

        for (int round = 0; round < 100; round++) {
            client.tell(trader, "trade", bank);
            script.rig.clock.runFor(100);
        }
        script.rig.clock.runFor(5000);

        assertThat(entries() - entriesBefore).isLessThan(5);
        client.ask(trader, "again", account);
        script.rig.clock.runFor(5000);
        assertThat(script.seen).isEmpty();
        script.rig.clock.runFor(120_000);
        assertThat(script.seen).containsExactly("open", "first", "second");
        script.finish();
    }

    private long entries() {
        Census census = script.kernel(0).census();
        return census.settledPromises() + census.objectHandles();
    }
}
