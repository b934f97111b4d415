package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Frees settled promises whose values mention each other and that nothing else mentions. Such a loop lies within one
 * c-list, so it is found there, by trial deletion. Only entries that were seen to be near a loop pay for that.
 *
 * @param mostEntries a search gives up after this many, since they all stay in the heap. Such a loop is not freed.
 */
public record Loops(CLists clists, long mostEntries) {
    private record Visit(long promise, Iterator<Long> inside) {}

    /** Marks what can be reached from promises that have just settled, if there is a loop in it. */
    void look(long holder, long[] promises) {
        Set<Long> seen = new LinkedHashSet<>();
        Set<Long> onPath = new HashSet<>();
        Deque<Visit> path = new ArrayDeque<>();
        path.push(new Visit(Names.NONE, Arrays.stream(promises).iterator()));
        boolean hasLoop = false;
        while (!path.isEmpty() && seen.size() < mostEntries) {
            if (!path.element().inside.hasNext()) {
                onPath.remove(path.pop().promise);
                continue;
            }
            long next = path.element().inside.next();
            hasLoop |= onPath.contains(next);
            if (seen.add(next)) {
                onPath.add(next);
                path.push(new Visit(next, inside(holder, next).iterator()));
            }
        }
        if (hasLoop) {
            seen.forEach(promise -> clists.use(holder, promise).mayLoop = true);
        }
    }

    /** Empties the values that only a loop through this entry keeps, so that their entries retire as usual. */
    void cut(long holder, long promise) {
        Map<Long, Long> innerMentions = new LinkedHashMap<>(Map.of(promise, 0L));
        for (Deque<Long> pending = new ArrayDeque<>(List.of(promise)); !pending.isEmpty(); ) {
            if (innerMentions.size() > mostEntries) {
                return;
            }
            for (long next : inside(holder, pending.poll())) {
                if (innerMentions.merge(next, 1L, Long::sum) == 1 && next != promise) {
                    pending.add(next);
                }
            }
        }
        Set<Long> garbage = new LinkedHashSet<>(innerMentions.keySet());
        Deque<Long> live = new ArrayDeque<>();
        innerMentions.forEach((name, inner) -> {
            if (Objects.requireNonNull(clists.peek(holder, name)).mentions > inner) {
                live.add(name);
            }
        });
        while (!live.isEmpty()) {
            long name = live.poll();
            if (garbage.remove(name)) {
                live.addAll(inside(holder, name));
            }
        }
        for (long name : garbage) {
            Entry entry = clists.use(holder, name);
            entry.mayLoop = false;
            // One by one, so that none is put off: an emptied entry must go before its promise can come again.
            for (long inner : Objects.requireNonNull(entry.outcome).references()) {
                clists.unmention(holder, inner);
            }
            entry.outcome = Outcome.Data.NOTHING;
        }
    }

    /** The promises, in a promise's value, that have themselves settled to data. */
    private List<Long> inside(long holder, long promise) {
        Value value = data(holder, promise);
        return value == null
                ? List.of()
                : Arrays.stream(value.references())
                        .filter(name -> data(holder, name) != null)
                        .boxed()
                        .toList();
    }

    private @Nullable Value data(long holder, long name) {
        Entry entry = Names.isPromise(name) ? clists.peek(holder, name) : null;
        return entry != null && entry.outcome instanceof Outcome.Data(Value value) ? value : null;
    }
}
