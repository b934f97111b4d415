package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.host.CutReader;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.wire.Act;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Near the hard cap a vat's senders take turns, and nothing else of the vat waits. */
class RationingTest {
    private static final int HARD_BYTES = 1 << 20;
    private static final int SEND_BYTES = 10_000;
    private static final int WORKERS = 300;

    private final Script script =
            new Script(Settings.DEFAULT.with(new Caps(HARD_BYTES / 16, HARD_BYTES, 1L << 34, 64 << 10, 1_000_000)));
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);
    private final Act.MakePromise dam = client.makePromise();
    private int sends;

    RationingTest() {
        script.on("work", this::send);
        script.on(
                "hire",
                play -> IntStream.range(0, play.number())
                        .forEach(_ -> play.tell(play.makeObject(), "work", play.argument(0))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "crash", "move"})
    void workersAreSlowedButNotStoppedAndRegainTheirSpeed(String twist) {
        client.ask(ann, "hire " + WORKERS, dam.promise());
        script.rig.clock.runFor(1000);
        switch (twist) {
            case "crash" -> script.rig.machines.get(1).crash(10);
            case "move" -> client.await(script.move(ann, 1, 2));
            default -> {}
        }
        int before = sends;
        script.rig.clock.runFor(2000);
        assertThat(sends).isBetween(before + 5, HARD_BYTES / SEND_BYTES);

        client.resolve(dam, bob);
        script.rig.clock.runFor(4000);

        assertThat(script.seen).filteredOn("m"::equals).hasSize(WORKERS);
    }

    @Test
    void manyLoopsAreSlowedTogether() {
        script.on("work", this::sendForEver);
        client.ask(ann, "hire 30", dam.promise());
        script.rig.clock.runFor(3000);

        assertThat(sends).isBetween(HARD_BYTES / SEND_BYTES / 2, HARD_BYTES / SEND_BYTES);
        assertThat(millisToPing()).isLessThan(500);
    }

    @Test
    void aLoopOfSendingStepsLetsItsOwnObjectsCallsIn() {
        script.on("work", this::sendForEver);
        client.tell(ann, "work", dam.promise());
        client.ask(ann, "hire 3", dam.promise());
        script.rig.clock.runUntil("it was near the cap", () -> sends > 70);

        assertThat(millisToPing()).isLessThan(2000);
    }

    @Test
    void anOldSenderIsServedThoughEachWorkerMakesTheNext() {
        script.on("work", play -> {
            send(play);
            play.tell(play.makeObject(), "work", play.argument(0));
        });
        script.on("ping", this::send);
        client.ask(ann, "hire 1", dam.promise());
        script.rig.clock.runUntil("it was near the cap", () -> sends > 50);

        assertThat(millisToPing()).isLessThan(2000);
    }

    @Test
    void aCutCallsNoSlowedSenderParked() {
        script.on("park", Play::parks);
        client.ask(ann, "hire " + WORKERS, dam.promise());
        script.rig.clock.runFor(1000);
        client.tell(ann, "park");
        client.tell(ann, "behind");
        script.rig.clock.runFor(100);
        Rows rows = script.rig.machines.get(1).rows;
        assertThat(script.kernel(1).parkedTurns()).hasSize(1);

        List<CutReader.Stage> stages = new ArrayList<>();
        var reader = new CutReader(new CutReader.Listener() {
            @Override
            public void call(CutReader.Stage stage, Call call) {
                stages.add(stage);
            }
        });
        reader.survey(1, rows);
        var _ = reader.start(1, rows);

        assertThat(stages).filteredOn(CutReader.Stage.PARKED::equals).hasSize(2);
        assertThat(stages).filteredOn(CutReader.Stage.INBOX::equals).hasSize(WORKERS - sends);
    }

    /** The objects of one lane are kin, so none may wait while another goes on. */
    @Test
    void aServiceThatMovesWithAParkedTurnKeepsTheOrderAcrossItsObjects() {
        List<Integer> ran = new ArrayList<>();
        script.on("found", play -> {
            long root = play.delivery.fresh(Names.Kind.OBJECT);
            play.act(new Act.MakeVat(root, "service", Surroundings.SERVICE, new byte[0]));
            play.returns(new Outcome.Reference(root));
        });
        script.on("other", play -> {
            long object = play.makeObject();
            play.act(new Act.Kin(object, new LabelId(1, 1)));
            play.returns(object);
        });
        script.on("plain", play -> play.returns(play.makeObject()));
        script.on("park", Play::parks);
        script.on("pass", play -> {
            int number = play.number();
            play.delivery.whenSaved(() -> ran.add(number));
            play.tell(play.argument(0), "m");
        });
        long service = client.ask(Names.host(1), "found").references()[0];
        long first = client.ask(service, "other").references()[0];
        long second = client.ask(service, "other").references()[0];
        IntStream.range(0, HARD_BYTES / SEND_BYTES / 2).forEach(_ -> client.ask(service, "work", dam.promise()));
        IntStream.range(0, 50)
                .forEach(_ -> client.tell(client.ask(service, "plain").references()[0], "park"));
        script.rig.machines.get(2).crawl();

        script.move(service, 1, 2);
        List<Integer> numbers = IntStream.range(0, 600).boxed().toList();
        for (int number = 0; number < numbers.size(); number += 3) {
            client.tell(second, "pass " + number, dam.promise());
            client.tell(first, "pass " + (number + 1), dam.promise());
            client.tell(first, "pass " + (number + 2), dam.promise());
            script.rig.clock.runFor(5);
        }
        script.rig.clock.runFor(60_000);

        assertThat(ran).isEqualTo(numbers);
    }

    private long millisToPing() {
        long startMillis = script.rig.clock.wallMillis();
        client.ask(ann, "ping", dam.promise());
        return script.rig.clock.wallMillis() - startMillis;
    }

    private void send(Play play) {
        play.delivery.whenSaved(() -> sends++);
        play.act(new Act.Send(play.argument(0), padded("m", SEND_BYTES), Names.NONE));
    }

    private void sendForEver(Play play) {
        send(play);
        long id = play.delivery.fresh(Names.Kind.RECORD);
        play.act(new Act.Await(id, play.self(), value("work", play.argument(0)), new long[0], 0, Act.Await.NEVER));
    }
}
