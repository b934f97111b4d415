package dev.vatline.oracle;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Makes a failing run as small as it can be while it still fails. */
public final class Shrinker {
    private Shrinker() {}

    /** Every plan that {@code smaller} offers must be strictly smaller, or this would not end. */
    public static <P> P shrink(P failing, Function<P, List<P>> smaller, Predicate<P> fails) {
        P smallest = failing;
        while (true) {
            Optional<P> next = smaller.apply(smallest).stream().filter(fails).findFirst();
            if (next.isEmpty()) {
                return smallest;
            }
            smallest = next.get();
        }
    }
}
