package dev.vatline.kernel.examine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.store.Key;
import org.junit.jupiter.api.Test;

class WaitGraphTest {
    @Test
    void stepsThatAwaitTheSamePromisesCountByTheirWaits() {
        WaitGraph graph = new WaitGraph();
        for (int step = 1; step <= 100; step++) {
            for (int promise = 1; promise <= 100; promise++) {
                graph.add(0, new GraphFact.Waits(node(step, Names.Kind.RECORD), node(promise, Names.Kind.PROMISE), 1));
            }
        }

        // An edge takes about 50 bytes, and a search allows 250 for each of these.
        assertThat(graph.size()).isGreaterThan(100 * 100 / 5);
    }

    private static Key node(int serial, Names.Kind kind) {
        return WaitGraph.nodeOf(Names.of(0, serial, kind));
    }
}
