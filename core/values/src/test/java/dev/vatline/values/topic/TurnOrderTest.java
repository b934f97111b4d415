package dev.vatline.values.topic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.CallId;
import dev.vatline.base.Names;
import dev.vatline.wire.Requester;
import dev.vatline.wire.TopicEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnOrderTest {
    private long serial;

    @Test
    void aTurnFollowsItsCauseThoughThatIsBehindADeeperTurn() {
        assertOrder(List.of(turn(0, 0), turn(0, 1), turn(0, 2), turn(0, 0), turn(1, 1)));
    }

    @Test
    void aStepFollowsTheCallThatItWaitedFor() {
        assertOrder(List.of(turn(1, 0), turn(0, 1), turn(1, 2)));
    }

    private static void assertOrder(List<TopicEntry> asTheyRan) {
        assertThat(TurnOrder.sorted(asTheyRan.reversed())).containsExactlyElementsOf(asTheyRan);
    }

    private TopicEntry turn(int kernel, int depth) {
        var id = new CallId(0, Names.of(kernel, ++serial, Names.Kind.OBJECT));
        return new TopicEntry(
                "vat", serial, id, 1000, Requester.UNKNOWN.in(new Requester.Story("p1", depth)), new byte[0]);
    }
}
