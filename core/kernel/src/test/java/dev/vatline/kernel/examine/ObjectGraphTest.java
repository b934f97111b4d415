package dev.vatline.kernel.examine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectGraphTest {
    private static final long VAT = Names.of(0, 1, Names.Kind.RECORD);
    private static final long ANN = Names.of(0, 2, Names.Kind.OBJECT);
    private static final long BOB = Names.of(0, 3, Names.Kind.OBJECT);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCycleWhoseCountsAddUpIsAliveWhileItsVatMoves(boolean moves) {
        ObjectGraph graph = new ObjectGraph(Longs.Pages.IN_HEAP);
        for (long object : List.of(ANN, BOB)) {
            graph.add(0, new GraphFact.Held(VAT, object, 5, 1, new long[0], Optional.empty()));
            graph.add(0, new GraphFact.Counted(object, VAT, 5));
            graph.add(0, new GraphFact.Mentioned(object, new long[] {object == ANN ? BOB : ANN}));
        }
        if (moves) {
            graph.add(1, new GraphFact.MovingVat(VAT));
        }

        List<Long> garbage = new ArrayList<>();
        graph.findGarbage((_, object) -> garbage.add(object), () -> {});
        assertThat(garbage).containsExactlyInAnyOrderElementsOf(moves ? List.of() : List.of(ANN, BOB));
    }
}
