package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.examine.PagedKeys;
import dev.vatline.kernel.examine.PagedMap;
import dev.vatline.kernel.examine.PagedRecords;
import dev.vatline.kernel.link.LinkSurvey;
import java.util.Arrays;
import java.util.function.BiConsumer;

/**
 * The part of a {@link Survey} that finds the resolvers which a lost kernel may have used. Their promises break even if a
 * survivor holds the resolver too, since that one may have no reason ever to use it or to let it go.
 */
final class ResolverSurvey {
    private record Undecided(int kernel, long promise) {}

    /** A position that a handle of a resolver follows. */
    private record Fenced(long resolver, int home, long position) {}

    private final PagedMap<Undecided> undecided;
    private final PagedRecords<Fenced> fenced;
    private final PagedKeys followsLoss;

    ResolverSurvey(Longs.Pages pages) {
        undecided = new PagedMap<>(
                pages, it -> new long[] {it.kernel, it.promise}, it -> new Undecided((int) it[0], it[1]));
        fenced = new PagedRecords<>(
                pages,
                it -> new long[] {it.resolver, it.home, it.position},
                it -> new Fenced(it[0], (int) it[1], it[2]));
        followsLoss = new PagedKeys(pages);
    }

    void exported(long name, int kernel, Export export) {
        if (export.promise != Names.NONE) {
            undecided.put(name, new Undecided(kernel, export.promise));
        }
    }

    void held(Handle handle) {
        if (Names.kind(handle.name) == Names.Kind.RESOLVER) {
            Arrays.stream(handle.followed())
                    .forEach(position -> fenced.add(new Fenced(handle.name, handle.home, position)));
        }
    }

    /** A use may be lost if some of the resolver's weight is, or if a surviving handle follows a lost frame. */
    void finish(Tally weights, LinkSurvey links, PathSurvey paths, BiConsumer<Integer, Repair> found) {
        fenced.stream()
                .filter(it -> links.isLostOrStranded(it.home, it.position))
                .forEach(it -> followsLoss.add(it.resolver));
        undecided
                .names()
                .filter(resolver -> weights.excessWeight(resolver) < 0 || followsLoss.contains(resolver))
                .sorted()
                .mapToObj(resolver -> undecided.find(resolver).orElseThrow())
                .filter(it -> paths.isUnresolved(it.promise))
                .forEach(it -> found.accept(it.kernel, new Repair.Answer(it.promise, it.promise)));
    }
}
