package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.rig.Registry;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kernel 2 cannot reach the bank's, and calls that follow one of its calls wait at the gate there. */
class StuckFramesTest {
    private final Script script = new Script();
    private final Caller client = script.client;

    StuckFramesTest() {
        script.on("child", play -> play.returns(play.makeObject()));
        script.on("nothing", _ -> {});
        script.on("trade", play -> {
            long child = play.call(play.argument(0), value("child"));
            play.tell(child, "nothing");
            play.returns(play.call(play.argument(0), value("nothing", child)));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void otherEntriesOfTheLinkRetireAndTheStuckOneKeepsItsOrder(int bankKernel) {
        tradeDuringACut(bankKernel, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 3000})
    void otherEntriesRetireBehindManyStuckTargets(int moreTargets) {
        tradeDuringACut(1, moreTargets);
    }

    @Test
    void entriesRetireBehindACallThatWasRelayedToASilentKernel() {
        long trader = script.vat("trader", 0);
        long bank = script.vat("bank", 1);
        relayToASilentKernel(trader);

        assertThat(entriesLeftByTrade(trader, bank)).isLessThan(5);
        assertThat(script.seen).isEmpty();
        script.rig.clock.runFor(120_000);
        assertThat(script.seen).containsExactly("first");
    }

    @Test
    void aMoveSettlesIfItsVatHadNoPartInThatCall() {
        long bystander = script.vat("bystander", 0);
        relayToASilentKernel(script.vat("trader", 0));

        client.await(script.move(bystander, 0, 1));
        script.rig.clock.runFor(30_000);

        assertThat(script.kernel(0).moves()).isEmpty();
    }

    @Test
    void aMoveSettlesThoughItsVatsLastCallsFollowedThatCallOnItsLink() {
        long bystander = script.vat("bystander", 0);
        long bank = script.vat("bank", 1);
        relayToASilentKernel(script.vat("trader", 0));

        long moved = script.move(bystander, 0, 1);
        while (!client.isTold(moved)) {
            client.tell(bystander, "trade", bank);
            script.rig.clock.runFor(10);
        }
        script.rig.clock.runFor(5_000);

        assertThat(script.kernel(0).moves()).isEmpty();
    }

    @Test
    void theMoveOfTheVatThatMadeThatCallWaitsForItAlsoUnderANewLeader() {
        long trader = script.vat("trader", 0);
        relayToASilentKernel(trader);

        client.await(script.move(trader, 0, 1));
        script.rig.machines.getFirst().crash(100);
        script.rig.clock.runFor(30_000);
        assertThat(script.kernel(0).moves()).hasSize(1);
        script.rig.clock.runFor(120_000);

        assertThat(script.kernel(0).moves()).isEmpty();
        assertThat(script.seen).containsExactly("first");
    }

    /** The trader's calls are on its kernel's link to itself, where each that passes has the entries looked at again. */
    @Test
    void aLineThatMovesAgainIsNotListedAnewForEachFrame() {
        int calls = 3000;
        long trader = script.vat("trader", 0);
        long account = script.vat("account", 0);
        long absent = script.vat("absent", 2);
        long messenger = script.vat("messenger", 1);
        script.on("introduce", play -> {
            play.tell(play.argument(0), "nothing");
            play.tell(play.argument(1), "pass", play.argument(0), play.argument(2));
        });
        script.on("pass", play -> play.tell(play.argument(1), "deposit", play.argument(0)));
        script.on("deposit", play -> IntStream.range(0, calls).forEach(_ -> play.tell(play.argument(0), "in")));
        script.settle();
        script.rig.network.freeze(2, 0, 20_000);
        client.tell(absent, "introduce", account, messenger, trader);
        script.rig.clock.runFor(10_000);
        assertThat(script.seen).isEmpty();
        MemoryRows rows = script.rig.machines.getFirst().rows;
        long readsBefore = rows.reads();

        script.rig.clock.runFor(20_000);

        assertThat(script.seen).hasSize(calls);
        assertThat(rows.reads() - readsBefore).isLessThan(10L * calls);
        script.finish();
    }

    /** The absent vat's calls trickle in, as those of an overloaded link do, and one of the trader's waits for each. */
    @Test
    void aLongLineThatKeepsMovingIsNotListedForEachPacket() {
        int calls = 600;
        long trader = script.vat("trader", 0);
        long bank = script.vat("bank", 1);
        long absent = script.vat("absent", 2);
        script.on("introduce", play -> {
            play.tell(play.argument(0), "nothing");
            play.tell(play.argument(1), "deposit", play.argument(0));
        });
        script.on("deposit", play -> play.tell(play.argument(0), "in"));
        long[] accounts = LongStream.range(0, calls)
                .map(_ -> client.ask(bank, "child").references()[0])
                .toArray();
        script.settle();
        List<byte[]> late = script.rig.network.capture(2, 1);
        for (long account : accounts) {
            client.tell(absent, "introduce", account, trader);
            script.rig.clock.runFor(1);
        }
        script.rig.clock.runFor(5_000);
        Machine machine = script.rig.machines.get(1);
        long readsBefore = machine.rows.reads();

        for (byte[] packet : List.copyOf(late)) {
            machine.use(kernel -> kernel.receive(2, packet));
            script.rig.clock.runFor(500);
        }

        assertThat(script.seen).hasSize(calls);
        assertThat(machine.rows.reads() - readsBefore).isLessThan(5L * calls);
    }

    private void relayToASilentKernel(long trader) {
        long account = script.vat("account", 1);
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.on("use", play -> {
            play.tell(play.delivery.state().references()[0], "first");
            play.act(new Act.Save(play.self(), value("")));
        });
        client.ask(trader, "keep", account);
        Caller mover = script.caller(1, "mover", false);
        long moving = script.find(mover, "account");
        script.settle();
        script.rig.network.freeze(0, 1, 5000);
        client.tell(trader, "use");
        mover.await(mover.call(Names.host(1), Registry.move(moving, 2)));
        script.rig.network.freeze(1, 2, 120_000);
        script.rig.clock.runFor(5000);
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
        for (String word : List.of("open", "first")) {
            script.on(word, play -> script.seen.addAll(play.self() == account ? List.of(word) : List.of()));
        }
        long messenger = script.vat("messenger", 1 - bankKernel);
        long[] others = LongStream.range(0, moreTargets)
                .map(_ -> client.ask(bank, "child").references()[0])
                .toArray();
        script.settle();
        script.rig.network.freeze(2, bankKernel, 120_000);
        client.tell(absent, "introduce", account, messenger, trader);
        Arrays.stream(others).forEach(other -> client.tell(absent, "introduce", other, messenger, trader));

        assertThat(entriesLeftByTrade(trader, bank)).isLessThan(5);
        client.ask(trader, "again", account);
        script.rig.clock.runFor(5000);
        assertThat(script.seen).isEmpty();
        script.rig.clock.runFor(120_000);
        assertThat(script.seen).containsExactly("open", "first", "second");
        script.finish();
    }

    private long entriesLeftByTrade(long trader, long bank) {
        script.rig.clock.runFor(5000);
        long entriesBefore = entries();
        for (int round = 0; round < 100; round++) {
            client.tell(trader, "trade", bank);
            script.rig.clock.runFor(100);
        }
        script.rig.clock.runFor(5000);
        return entries() - entriesBefore;
    }

    private long entries() {
        Census census = script.kernel(0).census();
        return census.settledPromises() + census.objectHandles();
    }
}
