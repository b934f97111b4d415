package dev.vatline.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.Address;
import dev.vatline.platform.Loop;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConfirmationsTest {
    /** Its clocks stand still, and its timers never ring. */
    private final Loop loop = (Loop) Proxy.newProxyInstance(
            Loop.class.getClassLoader(),
            new Class<?>[] {Loop.class},
            (_, method, _) -> method.getName().equals("schedule") ? (Loop.Timer) () -> {} : 0L);

    private final List<Founding.Founder> founders = IntStream.range(0, 9)
            .mapToObj(i -> new Founding.Founder("n" + i, "region" + i / 3, "", new Address("n" + i, 1)))
            .toList();
    private final ClockPeers peers =
            new ClockPeers(0, Founding.withoutToken("test", new Layout(3, Placement.SPREAD, 1), null, founders, null));
    private final Confirmations confirmations = new Confirmations(loop, () -> peers, _ -> false, _ -> {}, false);

    @Test
    void signsOfSleepDoNotPileUpWhileNobodyAnswersAndTheLastStillNeedsAnotherRegion() {
        IntStream.range(0, 100_000).forEach(_ -> confirmations.suspectSleep());
        assertThat(confirmations.count()).isEqualTo(Confirmations.MOST_EARLY_REQUESTS);
        answerFrom(1, 9);

        List<String> granted = new ArrayList<>();
        confirmations.request(() -> granted.add("a turn"));
        answerFrom(1, 3);
        assertThat(granted).isEmpty();
        answerFrom(3, 9);
        assertThat(granted).hasSize(1);
    }

    private void answerFrom(int firstPeer, int endPeer) {
        for (int peer = firstPeer; peer < endPeer; peer++) {
            var _ = confirmations.borneOut(peer, confirmations.count());
        }
    }
}
