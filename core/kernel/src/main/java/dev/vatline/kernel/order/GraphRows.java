package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.examine.GraphFact;
import dev.vatline.kernel.frame.Via;
import java.util.List;
import java.util.Optional;

/** Counts and c-lists, for a search for cycles. */
public final class GraphRows {
    private GraphRows() {}

    public static List<GraphFact> export(long name, Decoder in) {
        Export export = Export.read(in);
        if (Names.kind(name) != Names.Kind.OBJECT) {
            return List.of();
        }
        return List.of(
                export.count < 0 ? new GraphFact.Alive(name) : new GraphFact.Counted(name, export.vat, export.count));
    }

    /** A resolver, a host and a promise that has no references in it lead to no object. */
    public static List<GraphFact> entry(long holder, Decoder in) {
        Entry entry = Entry.read(in);
        Handle handle = entry.handle;
        long[] outcome = entry.outcome == null ? Via.NONE : entry.outcome.references();
        if (outcome.length == 0 && (Names.kind(handle.name) != Names.Kind.OBJECT || Names.isHost(handle.name))) {
            return List.of();
        }
        long weight = handle.wholeWeight();
        Optional<List<Integer>> ways = Names.isPromise(handle.name) ? Optional.empty() : Optional.of(handle.ways());
        return List.of(new GraphFact.Held(holder, handle.name, weight, entry.mentions, outcome, ways));
    }
}
