package dev.vatline.gateway.capnweb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitGraphTest {
    private static final int CALLS = 100_000;

    @Test
    void inLongQueuesOnlyTheCallsThatWaitForThemselvesAreInARing() {
        WaitGraph graph = new WaitGraph();
        WaitGraph.Node first = graph.add();
        graph.hold(first, "ann");
        List<WaitGraph.Node> calls = new ArrayList<>();
        List<WaitGraph.Node> answers = new ArrayList<>();
        for (int i = 0; i < CALLS; i++) {
            calls.add(graph.add());
            graph.follow(calls.getLast(), "bob");
            graph.hold(calls.getLast(), "bob");
            answers.add(graph.add());
            graph.follow(answers.getLast(), "ann");
            calls.getLast().waitFor(answers.getLast());
        }
        first.waitFor(calls.get(2));

        graph.findRings();

        assertThat(IntStream.range(0, CALLS).filter(i -> calls.get(i).isInRingWith(answers.get(i))))
                .containsExactly(0, 1, 2);
    }
}
