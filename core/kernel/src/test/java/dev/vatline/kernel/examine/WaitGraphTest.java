package dev.vatline.kernel.examine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.store.Key;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaitGraphTest {
    @Test
    void stepsThatAwaitTheSamePromisesTakeTheirMemoryFromTheSearchsPages() {
        List<LongBuffer> pages = new ArrayList<>();
        WaitGraph graph = new WaitGraph(() -> {
            pages.add(Longs.Pages.IN_HEAP.next());
            return pages.getLast();
        });
        for (int step = 1; step <= 1000; step++) {
            for (int promise = 1; promise <= 100; promise++) {
                graph.add(0, new GraphFact.Waits(node(step, Names.Kind.RECORD), node(promise, Names.Kind.PROMISE), 1));
            }
        }

        assertThat(pages.size() * Longs.PAGE_LONGS * Long.BYTES / 100_000)
                .as("bytes for each wait")
                .isBetween(16, 48);
    }

    private static Key node(int serial, Names.Kind kind) {
        return WaitGraph.nodeOf(Names.of(0, serial, kind));
    }
}
