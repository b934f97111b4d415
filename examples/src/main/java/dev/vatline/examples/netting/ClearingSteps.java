package dev.vatline.examples.netting;

import dev.vatline.api.Cursor;
import dev.vatline.api.Promise;
import java.util.Map;

/** What a {@link ClearingHouse} goes on with later. */
interface ClearingSteps {
    Promise<Clearing.Netting> netSome(Cursor rest, long start, long end, Map<String, Long> positions);
}
