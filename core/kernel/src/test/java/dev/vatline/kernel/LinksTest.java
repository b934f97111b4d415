package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.numbered;
import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.MalformedException;
import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Line;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.rig.Network;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.rig.Wording;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.FromClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two kernels whose packets the test carries by hand. Kernel 0 calls kernel 1's host. */
class LinksTest {
    private static final Settings SETTINGS = Settings.DEFAULT;

    private final List<String> seen = new ArrayList<>();
    private final Kernel sender = open(0);
    private final Kernel receiver = open(1);
    private long requests;

    LinksTest() {
        sender.clientConnected(1, Line.PRINCIPAL);
        sender.receiveFromClient(1, FromClient.encode(List.of(new FromClient.Attach("s", false, 1, false, 0))));
    }

    @Test
    void aGapIsReportedAtOnceAndFilledWithoutATimeout() {
        call("m1");
        receiver.receive(0, call("m2"));
        List<Output.ForKernel> complaints = step(receiver, 0);
        assertThat(seen).isEmpty();
        sender.receive(1, complaints.getFirst().packet());
        step(sender, 0).forEach(again -> receiver.receive(0, again.packet()));
        step(receiver, 0);
        assertThat(seen).containsExactly("m1", "m2");
        sender.receive(1, complaints.getFirst().packet());
        assertThat(step(sender, 0)).as("the same complaint again").isEmpty();
    }

    @Test
    void anAcknowledgmentWaitsForOtherTrafficAndIsNotItselfAnswered() {
        receiver.receive(0, call("m"));
        assertThat(step(receiver, 0)).isEmpty();
        assertThat(step(receiver, SETTINGS.quietAcknowledgmentMillis() - SETTINGS.earlyMillis() - 1))
                .isEmpty();
        Output.ForKernel acknowledgment =
                step(receiver, SETTINGS.quietAcknowledgmentMillis()).getFirst();
        assertThat(acknowledgment.awaited()).isFalse();
        assertThat(sender.census().unacknowledgedFrames()).isPositive();
        sender.receive(1, acknowledgment.packet());
        assertThat(sender.census().unacknowledgedFrames()).isLessThan(2);
    }

    @Test
    void framesShareAPacketWhileTheirReceiverAsksForAGap() {
        receiver.heed(new Pressure() {
            @Override
            public int packetGapMillis() {
                return 30;
            }
        });
        long millis = SETTINGS.quietAcknowledgmentMillis();
        receiver.receive(0, call("m0"));
        sender.receive(1, step(receiver, millis).getFirst().packet());
        receiver.receive(0, call(1, value("m1"), millis));

        request(1, value("m2"));
        assertThat(step(sender, millis + 10)).isEmpty();
        request(1, value("m3"));
        assertThat(step(sender, millis + 25)).isEmpty();
        assertThat(sender.millisUntilDue()).isEqualTo(5);
        receiver.receive(0, step(sender, millis + 30).getFirst().packet());

        receiver.heed(Pressure.NONE);
        sender.receive(1, step(receiver, 3 * millis).getFirst().packet());
        receiver.receive(0, call(1, value("m4"), millis + 31));
        step(receiver, 3 * millis);
        assertThat(seen).containsExactly("m0", "m1", "m2", "m3", "m4");
    }

    @Test
    void framesForASilentPeerWaitAndThenGoInOnePacket() {
        long millis = 3 * SETTINGS.resendMillis();
        receiver.receive(0, call("m0"));
        assertThat(step(sender, SETTINGS.resendMillis())).hasSize(1);
        receiver.receive(0, step(sender, millis).getFirst().packet());
        for (int number = 1; number <= 3; number++) {
            request(1, value("m" + number));
            step(sender, millis + number).forEach(packet -> receiver.receive(0, packet.packet()));
        }
        byte[] answer = step(receiver, millis).getFirst().packet();
        assertThat(seen).containsExactly("m0");

        sender.receive(1, answer);

        List<Output.ForKernel> packets = step(sender, millis + 4);
        assertThat(packets).hasSize(1);
        receiver.receive(0, packets.getFirst().packet());
        step(receiver, millis + 4);
        assertThat(seen).containsExactly("m0", "m1", "m2", "m3");
    }

    @Test
    void oneUnansweredProbeHoldsNoFrameBack() {
        long millis = SETTINGS.resendMillis();
        receiver.receive(0, call("m0"));
        receiver.receive(0, step(sender, millis).getFirst().packet());
        request(1, value("m1"));
        step(sender, millis + 1).forEach(packet -> receiver.receive(0, packet.packet()));
        step(receiver, millis + 1);

        assertThat(seen).containsExactly("m0", "m1");
    }

    @Test
    void aSilentPeerIsTriedAgainLessAndLessOftenUpToALimit() {
        call("m");
        List<Long> times = LongStream.rangeClosed(1, 11)
                .filter(n -> !step(sender, n * SETTINGS.resendMillis()).isEmpty())
                .boxed()
                .toList();
        assertThat(times).containsExactly(1L, 3L, 7L, 11L);
    }

    @Test
    void aSilentPeerIsSentNoFrameAgainUntilItSaysThatItLacksThem() {
        numbered("m", 20).forEach(text -> call(1, padded(text, 10_000), 0));

        List<Output.ForKernel> probes = step(sender, SETTINGS.resendMillis());
        assertThat(probes).singleElement().matches(probe -> probe.packet().length < 50);

        probes.forEach(each -> receiver.receive(0, each.packet()));
        step(receiver, 0).forEach(answer -> sender.receive(1, answer.packet()));
        step(sender, SETTINGS.resendMillis()).forEach(rest -> receiver.receive(0, rest.packet()));
        step(receiver, 0);
        assertThat(seen).hasSize(20);
    }

    @Test
    void aPeerThatWasOnlySlowIsSentNothingTwice() {
        List<byte[]> late = numbered("m", 20).stream()
                .map(text -> call(1, padded(text, 10_000), 0))
                .toList();
        List<Output.ForKernel> probes = step(sender, SETTINGS.resendMillis());

        late.forEach(packet -> receiver.receive(0, packet));
        probes.forEach(probe -> receiver.receive(0, probe.packet()));
        step(receiver, 0).forEach(answer -> sender.receive(1, answer.packet()));

        assertThat(seen).hasSize(20);
        assertThat(step(sender, 2 * SETTINGS.resendMillis())).allMatch(each -> each.packet().length < 1_000);
    }

    @Test
    void anAcknowledgmentOfSomeFramesGivesTheRestAWholeTimeout() {
        receiver.receive(0, call("m1"));
        call("m2");
        long heardMillis = SETTINGS.quietAcknowledgmentMillis();
        step(sender, heardMillis);
        sender.receive(1, step(receiver, heardMillis).getFirst().packet());

        assertThat(step(sender, heardMillis + SETTINGS.resendMillis() - 1)).isEmpty();
        assertThat(step(sender, heardMillis + SETTINGS.resendMillis())).isNotEmpty();
    }

    @Test
    void allLinksTogetherHaveOnlyTheirShareOfTheHeapOnItsWay() {
        Caps caps = Caps.DEFAULT.forHeap(64 << 20, 8);
        Script script = new Script(SETTINGS.with(caps));
        long[] targets = {script.vat("bob", 1), script.vat("cy", 2)};
        script.settle();
        long before = script.rig.network.bytes();
        List<String> calls = numbered("m", 40);
        for (int i = 0; i < calls.size(); i++) {
            script.client.send(new Act.Send(targets[i / 20], padded(calls.get(i), 70_000), Names.NONE));
        }
        script.rig.clock.runFor(Network.DELAY_MILLIS);
        assertThat(script.rig.network.bytes() - before).isLessThan(3 * caps.leavingBytes());

        script.rig.clock.runFor(10_000);
        assertThat(script.seen).containsExactlyInAnyOrderElementsOf(calls);
        script.finish();
    }

    @Test
    void eachLinkTimesOutAtItsOwnTime() {
        call(2, value("m"), 0);
        call(1, value("m"), SETTINGS.resendMillis() / 2);

        assertThat(step(sender, SETTINGS.resendMillis()))
                .extracting(Output.ForKernel::peer)
                .containsExactly(2);
    }

    @Test
    void aNewRouteIsTriedAtOnce() {
        call("m");
        sender.routeChanged(1);
        Output.ForKernel again = step(sender, 0).getFirst();
        assertThat(again.awaited()).isTrue();
        receiver.receive(0, again.packet());
        assertThat(step(receiver, 0)).as("an answer, without delay").hasSize(1);
        assertThat(seen).containsExactly("m");
    }

    @Test
    void aKernelThatHasGoneBackInTimeStops() {
        receiver.receive(0, call("m1"));
        byte[] acknowledgment =
                step(receiver, SETTINGS.quietAcknowledgmentMillis()).getFirst().packet();
        assertThatThrownBy(() -> open(0).receive(1, acknowledgment)).isInstanceOf(LostHistoryException.class);
        sender.receive(1, acknowledgment);
        assertThatThrownBy(() -> open(1).receive(0, call("m2"))).isInstanceOf(LostHistoryException.class);
    }

    @Test
    void aPacketThatIsCutShortOrFromNowhereChangesNothing() {
        byte[] packet = call("m");
        for (int length = 0; length < packet.length; length++) {
            byte[] part = Arrays.copyOf(packet, length);
            assertThatThrownBy(() -> receiver.receive(0, part)).isInstanceOf(MalformedException.class);
        }
        for (int peer : new int[] {-1, 1, Names.MAX_KERNELS}) {
            assertThatThrownBy(() -> receiver.receive(peer, packet)).isInstanceOf(MalformedException.class);
        }
        receiver.receive(0, packet);
        step(receiver, 0);
        assertThat(seen).containsExactly("m");
    }

    private byte[] call(String text) {
        return call(1, value(text), 0);
    }

    private byte[] call(int kernel, Value message, long millis) {
        sender.setTime(millis, millis);
        request(kernel, message);
        return step(sender, millis).getFirst().packet();
    }

    private void request(int kernel, Value message) {
        Act send = new Act.Send(Names.host(kernel), message, Names.NONE);
        sender.receiveFromClient(
                1, FromClient.encode(List.of(new FromClient.Request(++requests, List.of(send), null, null))));
    }

    private static List<Output.ForKernel> step(Kernel kernel, long millis) {
        kernel.setTime(millis, millis);
        kernel.work(100);
        return (kernel.shouldSeal() ? kernel.seal() : List.<Output>of())
                .stream()
                        .filter(Output.ForKernel.class::isInstance)
                        .map(Output.ForKernel.class::cast)
                        .toList();
    }

    private Kernel open(int id) {
        Kernel kernel = Kernel.open(
                id,
                new MemoryRows(),
                delivery -> {
                    seen.add(Wording.text(delivery.message()));
                    return new Turn(List.of(), Outcome.Data.NOTHING);
                },
                SETTINGS);
        kernel.setTime(0, 0);
        return kernel;
    }
}
