package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.examine.GraphFact;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.link.Position;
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

    /** Whether an entry is for an object, and follows no frame. Its weight is then in that object's count, wherever that is. */
    public static boolean isCounted(Decoder in) {
        Entry entry = Entry.read(in);
        Handle handle = entry.handle;
        return Names.kind(handle.name) == Names.Kind.OBJECT
                && entry.outcome == null
                && handle.weight > 0
                && handle.refill == Position.NONE
                && !handle.hasPositions();
    }

    /** An object's vat, and whether its tables may mention anything. */
    public record Owner(long vat, boolean hasMentioningRows) {}

    public static Owner ownerOf(Decoder in) {
        Export export = Export.read(in);
        return new Owner(export.vat, export.rows.mayMention());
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
