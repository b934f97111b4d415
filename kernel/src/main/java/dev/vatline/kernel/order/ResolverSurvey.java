package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.stream.LinkSurvey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The part of a {@link Survey} that finds the resolvers which a lost kernel may have used. Their promises break even if a
 * survivor holds the resolver too, since that one may have no reason ever to use it or to let it go.
 */
final class ResolverSurvey {
    private record Undecided(int kernel, long promise) {}

    private final Map<Long, Undecided> undecided = new TreeMap<>();
    private final List<Handle> fenced = new ArrayList<>();

    void exported(long name, int kernel, Export export) {
        if (export.promise != Names.NONE) {
            undecided.put(name, new Undecided(kernel, export.promise));
        }
    }

    void held(Handle handle) {
        if (Names.kind(handle.name) == Names.Kind.RESOLVER && handle.followed().length > 0) {
            fenced.add(handle);
        }
    }

    /** A use may be lost if some of the resolver's weight is, or if a surviving handle follows a lost frame. */
    void finish(Map<Long, Long> excessWeights, LinkSurvey links, PathSurvey paths, BiConsumer<Integer, Repair> found) {
        Set<Long> followsLoss = new HashSet<>();
        for (Handle handle : fenced) {
            if (Arrays.stream(handle.followed()).anyMatch(position -> links.isLostOrStranded(handle.home, position))) {
                followsLoss.add(handle.name);
            }
        }
        undecided.forEach((resolver, it) -> {
            boolean mayBeUsed = excessWeights.getOrDefault(resolver, 0L) < 0 || followsLoss.contains(resolver);
            if (mayBeUsed && paths.isUnresolved(it.promise)) {
                found.accept(it.kernel, new Repair.Answer(it.promise, it.promise));
            }
        });
    }
}
