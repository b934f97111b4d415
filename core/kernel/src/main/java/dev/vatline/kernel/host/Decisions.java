package dev.vatline.kernel.host;

import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** What operators' latest decisions came to, so that one whose answer was lost gets that answer when it is sent again. */
public final class Decisions {
    private static final int REMEMBERED = 256;

    private record Made(long decision, int count) {}

    private final Table<List<Made>> latest;

    Decisions(Store store) {
        latest = store.table(
                Space.DECISIONS,
                (all, out) ->
                        out.list(all, (made, to) -> to.number(made.decision).number(made.count)),
                in -> in.list(from -> new Made(from.number(), from.count())));
    }

    public int once(long decision, IntSupplier work) {
        List<Made> earlier = Objects.requireNonNullElse(latest.peek(0, 0), List.of());
        for (Made made : earlier) {
            if (made.decision == decision) {
                return made.count;
            }
        }
        int count = work.getAsInt();
        latest.put(
                0,
                0,
                Stream.concat(Stream.of(new Made(decision, count)), earlier.stream())
                        .limit(REMEMBERED)
                        .toList());
        return count;
    }
}
