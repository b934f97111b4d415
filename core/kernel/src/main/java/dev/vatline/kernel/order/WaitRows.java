package dev.vatline.kernel.order;

import static dev.vatline.kernel.examine.WaitGraph.nodeOf;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.examine.GraphFact;
import dev.vatline.kernel.examine.WaitGraph;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Parcel;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Roster;
import dev.vatline.kernel.store.Space;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What places, resolvers and c-lists wait for, as facts for a {@link WaitGraph}. */
public record WaitRows(Consumer<GraphFact> facts) {
    public void read(Space space, Key key, Decoder in) {
        Key owner = nodeOf(key.major());
        switch (space) {
            case PLACES -> place(key.major(), Place.read(in));
            case WATCHERS -> watcher(Watcher.read(in), owner);
            case HELD -> held(Frame.read(in), owner);
            case ENTRIES -> entry(key, Entry.read(in));
            case WAITERS -> waiter(Entry.Waiter.read(in), owner);
            case EXPORTS -> export(key.major(), Export.read(in));
            default -> {}
        }
    }

    private void place(long promise, Place place) {
        if (place.isResolved() || place.halt != null) {
            return;
        }
        Key node = nodeOf(promise);
        if (place.cause == Names.NONE) {
            waitsOnly(node, new Key(promise, promise));
        } else if (isResolver(place.cause)) {
            waitsOnly(node, nodeOf(place.cause));
        } else {
            facts.accept(new GraphFact.Shared(node, 1));
        }
        if (place.impliesResolver) {
            export(Place.resolverOf(promise), Export.ofResolver(promise));
        }
        watcher(place.watchers.first(), node);
        roster(place.watchers, node);
    }

    private void held(Frame frame, Key place) {
        if (!(frame instanceof Call call)) {
            return;
        }
        watcher(call.reply().watcher(), place);
        if (call.reply().place() != Names.NONE) {
            facts.accept(new GraphFact.Waits(nodeOf(call.reply().place()), place, 1));
        }
        for (Parcel parcel : call.steps().toList()) {
            for (Copy copy : parcel.copies()) {
                if (copy instanceof Copy.OfObject resolver && isResolver(copy.name())) {
                    facts.accept(new GraphFact.Waits(
                            nodeOf(copy.name()),
                            place,
                            resolver.weight(),
                            Optional.of(Handle.of(resolver).ways())));
                }
            }
        }
    }

    private void entry(Key key, Entry entry) {
        if (isResolver(key.minor()) && entry.mentions > 0) {
            facts.accept(new GraphFact.Shared(key, entry.mentions));
            facts.accept(new GraphFact.Waits(
                    nodeOf(key.minor()), key, entry.handle.wholeWeight(), Optional.of(entry.handle.ways())));
        } else if (Names.isPromise(key.minor())) {
            Key watcher = entry.isUnresolved()
                    ? new Key(entry.ticket == key.minor() ? key.major() : Names.NONE, entry.ticket)
                    : nodeOf(Names.NONE);
            waiter(entry.waiters().first(), watcher);
            roster(entry.waiters(), watcher);
        }
    }

    private void export(long name, Export export) {
        if (isResolver(name) && export.count > 0) {
            facts.accept(new GraphFact.Shared(nodeOf(name), export.count));
        }
    }

    private void watcher(@Nullable Watcher watcher, Key restsIn) {
        if (watcher != null) {
            waitsOnly(new Key(watcher.holder(), watcher.ticket()), restsIn);
        }
    }

    private void waiter(Entry.@Nullable Waiter waiter, Key on) {
        if (waiter != null) {
            facts.accept(new GraphFact.Waits(nodeOf(waiter.continuation()), on, waiter.times()));
        }
    }

    /** Its members after the first have rows of their own, under its id. */
    private void roster(Roster<?> roster, Key on) {
        if (roster.id() != Names.NONE) {
            waitsOnly(nodeOf(roster.id()), on);
        }
    }

    private void waitsOnly(Key node, Key on) {
        facts.accept(new GraphFact.Shared(node, 1));
        facts.accept(new GraphFact.Waits(node, on, 1));
    }

    private static boolean isResolver(long name) {
        return Names.kind(name) == Names.Kind.RESOLVER;
    }
}
