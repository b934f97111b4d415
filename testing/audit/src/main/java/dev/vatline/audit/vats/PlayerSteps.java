package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import java.util.List;

interface PlayerSteps {
    Target resume(Target reference, boolean takeValue, List<Move> plan);

    Bead answer(Bead bead);

    Promise<List<Integer>> gather(List<Promise<Integer>> results);
}
