package dev.vatline.kernel.move;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.Export;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.MoveTables;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tables' rows that have changed since the last flush, by the vat that is being copied. Each table is looked through once, however many vats move. */
final class ChangedRows {
    private final Store store;
    private final MoveTables moves;
    private final Map<Space, Map<Long, List<Key>>> byVat = new EnumMap<>(Space.class);

    /** The keys that do not lead to their vat. They are few. */
    private final Map<Space, List<Key>> ofAnyVat = new EnumMap<>(Space.class);

    private @Nullable Map<Long, Long> vatsByChangedState;

    ChangedRows(Store store, MoveTables moves) {
        this.store = store;
        this.moves = moves;
    }

    List<Key> of(long vat, Space space) {
        List<Key> own = sorted(space).getOrDefault(vat, List.of());
        List<Key> others = ofAnyVat.getOrDefault(space, List.of());
        if (others.isEmpty()) {
            return own;
        }
        Space parents = space == Space.EXPORTS ? Space.STATES : Space.CONTINUATIONS;
        Set<Long> changedParents = of(vat, parents).stream().map(Key::minor).collect(Collectors.toUnmodifiableSet());
        List<Key> keys = new ArrayList<>(own);
        for (Key key : others) {
            long parent = space == Space.EXPORTS ? key.major() : key.minor();
            if (changedParents.contains(parent) || store.tableOf(parents).peek(vat, parent) != null) {
                keys.add(key);
            }
        }
        return keys;
    }

    private Map<Long, List<Key>> sorted(Space space) {
        Map<Long, List<Key>> keys = byVat.get(space);
        if (keys == null) {
            keys = new HashMap<>();
            for (Key key : store.tableOf(space).changedKeys()) {
                sort(space, key, keys);
            }
            byVat.put(space, keys);
        }
        return keys;
    }

    private void sort(Space space, Key key, Map<Long, List<Key>> keys) {
        long vat = key.major();
        if (space == Space.EXPORTS && Names.kind(key.major()) != Names.Kind.OBJECT) {
            return;
        } else if (space == Space.EXPORTS && store.tableOf(space).peek(key.major(), 0) instanceof Export export) {
            vat = export.vat();
            if (!moves.isBeingCopied(vat) || !hasState(vat, key.major())) {
                return;
            }
        } else if (space == Space.EXPORTS && vatsByChangedState().containsKey(key.major())) {
            vat = Objects.requireNonNull(vatsByChangedState().get(key.major()));
        } else if (space == Space.EXPORTS || space == Space.FAILURES || space == Space.WAITERS) {
            ofAnyVat.computeIfAbsent(space, _ -> new ArrayList<>()).add(key);
            return;
        }
        if (moves.isBeingCopied(vat)) {
            keys.computeIfAbsent(vat, _ -> new ArrayList<>()).add(key);
        }
    }

    /** Each vat that leaves deletes an export with its state, and no other move need look at that. */
    private Map<Long, Long> vatsByChangedState() {
        if (vatsByChangedState == null) {
            vatsByChangedState = new HashMap<>();
            for (Key key : store.tableOf(Space.STATES).changedKeys()) {
                vatsByChangedState.put(key.minor(), key.major());
            }
        }
        return vatsByChangedState;
    }

    /** Or had, at the last flush. */
    private boolean hasState(long vat, long object) {
        return store.tableOf(Space.STATES).peek(vat, object) != null
                || store.tableOf(Space.STATES).hasChanged(vat, object);
    }
}
