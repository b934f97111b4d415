package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Parcel;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Forks references out of a c-list. Each copy takes its handle's fence along, so the recipient follows the giver. */
public record Packing(Store store, Handles handles, CLists clists, Transit transit, UnseenResults unseen) {
    /** What a holder's outcome comes to, once a promise that it knows to have settled is replaced by its value. */
    record Known(Outcome outcome, long[] via) {}

    Known follow(long holder, Outcome outcome) {
        if (!(outcome instanceof Outcome.Reference(long name))) {
            return new Known(outcome, Via.NONE);
        }
        Entry entry = clists.use(holder, name);
        unseen.see(entry);
        Outcome.Failure cut = cutOf(holder, entry);
        if (cut != null) {
            return new Known(cut.asRan(), Via.NONE);
        }
        return entry.outcome == null ? new Known(outcome, Via.NONE) : new Known(share(entry.outcome), entry.via);
    }

    Parcel parcel(long holder, Value value, Carrier carrier) {
        if (value.references().length == 0) {
            return new Parcel(value, List.of());
        }
        Bag bag = new Bag(holder, carrier);
        return new Parcel(bag.add(value), bag.close());
    }

    /** Packs an outcome that is not an unresolved promise. */
    Answer answer(long holder, Known known, Carrier carrier) {
        if (known.outcome.references().length == 0) {
            return new Answer(known.outcome, List.of(), known.via);
        }
        // Packing it once, for a watcher, may have shown it to be stranded.
        Outcome.Failure cut = known.outcome instanceof Outcome.Reference(long object)
                ? cutOf(holder, clists.use(holder, object))
                : null;
        if (cut != null) {
            return Answer.of(cut.asRan());
        }
        Bag bag = new Bag(holder, carrier);
        return transit.withinLimit(new Answer(bag.add(known.outcome), bag.close(), known.via));
    }

    /** Forks an unresolved promise, for a place to forward to. Null for any other outcome. */
    Resolution.@Nullable Onward onward(long holder, Known known, boolean isForThisKernel) {
        return known.outcome instanceof Outcome.Reference(long name) && Names.isPromise(name)
                ? handles.fork(clists.use(holder, name).handle, isForThisKernel)
                : null;
    }

    /** Why a reference, or the object that it has settled to, is broken for its holder. Null if it is not. */
    Outcome.@Nullable Failure cutOf(long holder, Entry entry) {
        Entry direct = entry.cut == null && entry.outcome instanceof Outcome.Reference(long object)
                ? clists.use(holder, object)
                : entry;
        if (direct.cut == null && handles.isStranded(direct.handle)) {
            if (Names.isSystemVat(holder)) {
                // A host's calls need no order, and its reference is what a name stands for.
                handles.renew(direct.handle);
            } else {
                strand(direct);
            }
        }
        return direct.cut;
    }

    /** Breaks a reference whose calls would all be stranded. It then needs its fence no longer, and spreads it no further. */
    void strand(Entry entry) {
        handles.renew(entry.handle);
        entry.breakWith(Errors.stranded());
    }

    private Outcome share(Outcome outcome) {
        return outcome instanceof Outcome.Data(Value value) ? new Outcome.Data(store.share(value)) : outcome;
    }

    /** The copies for one value. */
    private final class Bag {
        private final long holder;
        private final Carrier carrier;
        private final List<Copy> copies = new ArrayList<>();
        private final Map<Long, Long> sentAs = new HashMap<>();
        private final Deque<Entry> pending = new ArrayDeque<>();

        Bag(long holder, Carrier carrier) {
            this.holder = holder;
            this.carrier = carrier;
        }

        Value add(Value value) {
            long[] names = value.references().clone();
            for (int i = 0; i < names.length; i++) {
                names[i] = sentAs.computeIfAbsent(names[i], this::enter);
            }
            return value.withReferences(names);
        }

        Outcome add(Outcome outcome) {
            return switch (outcome) {
                case Outcome.Data(Value value) -> new Outcome.Data(add(value));
                case Outcome.Reference(long object) ->
                    new Outcome.Reference(sentAs.computeIfAbsent(object, this::enter));
                case Outcome.Failure _ -> outcome;
            };
        }

        List<Copy> close() {
            while (!pending.isEmpty()) {
                copies.add(copy(pending.poll()));
            }
            return copies;
        }

        /**
         * A broken reference goes as a new, broken promise, so the recipient's own grip on the object is unharmed. So does a
         * promise whose outcome was lost: the recipient may know that outcome, and its calls would run without the giver's.
         */
        private long enter(long name) {
            Entry entry = clists.use(holder, name);
            unseen.see(entry);
            Outcome.Failure cut = entry.outcome instanceof Outcome.Failure lost && lost.equals(Errors.outcomeLost())
                    ? lost
                    : cutOf(holder, entry);
            if (cut == null) {
                pending.add(entry);
                return name;
            }
            long broken = store.fresh(Names.Kind.PROMISE);
            copies.add(new Copy.Settled(broken, Via.NONE, cut.asRan()));
            return broken;
        }

        private Copy copy(Entry entry) {
            if (entry.outcome != null) {
                return new Copy.Settled(entry.handle.name, entry.via, add(share(entry.outcome)));
            }
            if (!entry.isUnresolved()) {
                return handles.split(entry.handle);
            }
            entry.isShared = true;
            return transit.pass(entry.handle, entry.past(holder), carrier);
        }
    }
}
