package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.examine.Excerpt;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Frames;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of places, c-lists and connections, for an operator. */
public final class OrderFacts {
    private static final int FAILURE_CHARACTERS = 400;

    private OrderFacts() {}

    public static List<? extends Fact> read(Caps caps, Space space, Key key, Decoder in, int valueBytes) {
        return switch (space) {
            case PLACES -> List.of(home(key.major(), Place.read(in)));
            case HELD -> List.of(Frames.at(space, key.major(), key.minor(), Frame.read(in)));
            case WATCHERS -> List.of(new Fact.Subscription(key.major(), key.minor()));
            case ENTRIES -> List.of(holding(key.major(), Entry.read(in), valueBytes));
            case EXPORTS -> List.of(new Fact.Exported(key.major(), Export.read(in).vat));
            case DEPARTED_OBJECTS -> List.of(new Fact.Exported(key.major(), in.name()));
            case WHEREABOUTS -> List.of(new Fact.Whereabouts(Homes.Whereabouts.read(in).kernel));
            case CONNECTIONS -> {
                Connections.Connection row = Connections.Connection.read(in);
                yield List.of(new Fact.Flow(
                        key.major(),
                        (int) key.minor(),
                        row.undeliveredBytes,
                        row.undeliveredBytes > caps.softBytes(),
                        row.isCut,
                        !row.wantingRoom.isEmpty()));
            }
            default -> List.of();
        };
    }

    public static Fact.Paced paced(Key key, Debt debt, long calls, long continuations) {
        return new Fact.Paced(key.major(), key.minor(), debt.connection(), debt.bytes(), calls, continuations);
    }

    private static Fact.Home home(long promise, Place place) {
        Handle next = place.next();
        Watcher first = place.watchers.first();
        long[] references =
                next != null ? new long[] {next.name} : place.value != null ? place.value.references() : Via.NONE;
        return new Fact.Home(
                promise,
                place.isHidden,
                next != null || place.value != null,
                place.sinceMillis,
                place.cause,
                next == null ? Names.NONE : next.name,
                next == null ? 0 : next.home,
                place.held.length(),
                place.heldBytes,
                first == null ? Names.NONE : first.ticket(),
                place.watchers.id(),
                references);
    }

    private static Fact.Holding holding(long holder, Entry entry, int valueBytes) {
        Excerpt value = switch (entry.outcome) {
            case Outcome.Data(Value data) -> Excerpt.of(data, valueBytes);
            case Outcome.Reference reference -> new Excerpt(0, new byte[0], reference.references());
            case null, default -> Excerpt.NONE;
        };
        return new Fact.Holding(
                holder,
                entry.handle.name,
                entry.handle.home,
                entry.ticket,
                entry.isUnresolved() && !entry.isUnwatched(),
                entry.handle.weight > 0,
                entry.sinceMillis,
                entry.mentions,
                entry.kept > 0,
                value,
                brief(entry.outcome),
                brief(entry.cut));
    }

    private static String brief(@Nullable Outcome outcome) {
        String text = outcome instanceof Outcome.Failure failure ? failure.type() + ": " + failure.message() : "";
        return text.substring(0, Math.min(text.length(), FAILURE_CHARACTERS));
    }
}
