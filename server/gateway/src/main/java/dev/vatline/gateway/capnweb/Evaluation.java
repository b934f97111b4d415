package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.base.Names;
import dev.vatline.client.Relay;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.gateway.session.Unfolding;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Outcomes;
import dev.vatline.values.PlainRecord;
import dev.vatline.values.References;
import dev.vatline.values.Scalar;
import dev.vatline.values.Values;
import dev.vatline.wire.Value;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to find what an expression stands for now. Where a part is not known yet it gives {@link #UNKNOWN} and
 * notes what to wait for. A part that has failed is thrown.
 */
final class Evaluation {
    static final Object UNKNOWN = new Object();

    private static final int MOST_DEPTH = 100;

    /** The most that a value unfolds to, and the most that is read to find it. A message from JavaScript has under half. */
    private static final int MOST_ITEMS = 2_500_000;

    private record Unfolded(@Nullable Object value, long items) {}

    private final Relay relay;
    private final boolean passesPromises;
    private final Map<Object, Consumer<Runnable>> waits = new LinkedHashMap<>();
    private final Set<NameHandle> references = new HashSet<>();

    /** The values of results and promises, by slot or handle, so that each is decoded once. */
    private final Map<Object, @Nullable Object> decoded = new HashMap<>();

    /** Slots and promises can share their values, so without this a small message could unfold without end. */
    private @Nullable IdentityHashMap<Object, Unfolded> unfolded;

    private long unfoldedItems;
    private long readItems;

    /** Of the result whose parts are being read. No result has a path inside it, so that is the last one located. */
    private long askedMillis;

    /** @param passesPromises whether the value goes to the cluster, which can take a promise in place of its value */
    Evaluation(Relay relay, boolean passesPromises) {
        this.relay = relay;
        this.passesPromises = passesPromises;
    }

    /**
     * Gives the whole value to {@code then}, or a failure to {@code otherwise}, once either is known and can be sent. So no
     * value waits in its unfolded form.
     */
    static void whenKnown(
            Relay relay,
            Outlet outlet,
            Supplier<@Nullable Object> expression,
            Consumer<@Nullable Object> then,
            Consumer<Failure> otherwise) {
        outlet.inTurn(() -> Unfolding.run(() -> attempt(relay, outlet, expression, then, otherwise)));
    }

    private static void attempt(
            Relay relay,
            Outlet outlet,
            Supplier<@Nullable Object> expression,
            Consumer<@Nullable Object> then,
            Consumer<Failure> otherwise) {
        var evaluation = new Evaluation(relay, false);
        Object value;
        try {
            value = evaluation.whole(expression.get());
        } catch (RuntimeException failure) {
            otherwise.accept(Problems.notShown(failure));
            return;
        }
        if (evaluation.isComplete()) {
            then.accept(value);
        } else {
            evaluation.whenWorthRepeating(() -> whenKnown(relay, outlet, expression, then, otherwise));
        }
    }

    boolean isComplete() {
        return waits.isEmpty();
    }

    /** Those in the whole value, if it goes to the cluster. */
    Set<NameHandle> references() {
        return references;
    }

    /** The promises whose values it lacks. */
    List<NameHandle> awaitedPromises() {
        return waits.keySet().stream()
                .filter(NameHandle.class::isInstance)
                .map(NameHandle.class::cast)
                .toList();
    }

    /** Those promises, and the undecided slots. */
    Set<Object> awaited() {
        return Set.copyOf(waits.keySet());
    }

    void whenWorthRepeating(Runnable task) {
        int[] left = {waits.size()};
        waits.values()
                .forEach(wait -> wait.accept(() -> {
                    if (--left[0] == 0) {
                        task.run();
                    }
                }));
    }

    /** The value with every promise in it replaced by what it resolved to. */
    @Nullable
    Object whole(@Nullable Object expression) {
        return whole(expression, 0);
    }

    /** What a call on the expression goes to. That may be a promise, for which it does not wait. */
    @Nullable
    Object target(Object expression) {
        return locate(expression, 0);
    }

    private @Nullable Object whole(@Nullable Object expression, int depth) {
        boolean isPassed = passesPromises
                && expression instanceof Slot.Path path
                && path.slot().isPassable
                && path.steps().isEmpty();
        Object found =
                isPassed ? promise((Slot.Path) Objects.requireNonNull(expression), depth) : locate(expression, depth);
        if (isPassed && References.handleOf(found) != null) {
            return parts(found, depth);
        }
        NameHandle handle = References.handleOf(found);
        boolean mayBeShared = depth > 0 && (handle != null || expression instanceof Slot.Path);
        Object value = open(found);
        return mayBeShared && (value instanceof List<?> || value instanceof Map<?, ?>)
                ? sharedParts(value, depth)
                : parts(value, depth);
    }

    private @Nullable Object sharedParts(Object value, int depth) {
        unfolded = unfolded == null ? new IdentityHashMap<>() : unfolded;
        Unfolded known = unfolded.get(value);
        if (known != null) {
            unfold(known.items);
            return known.value;
        }
        long before = unfoldedItems;
        Object whole = parts(value, depth);
        unfolded.put(value, new Unfolded(whole, unfoldedItems - before));
        return whole;
    }

    /** A promise is passed whether it fails before the call is sent or after. */
    private @Nullable Object promise(Slot.Path path, int depth) {
        try {
            return locate(path, depth);
        } catch (Failure failure) {
            limit(readItems);
            Slot slot = path.slot();
            if (slot.broken == null) {
                slot.broken = relay.scope().broken(Outcomes.rejection(failure, Problems.ORIGIN));
            }
            return reference(slot.broken);
        }
    }

    private @Nullable Object parts(@Nullable Object value, int depth) {
        if (value instanceof List<?> items) {
            unfold(items.size());
            return JsonValues.eachItem(items, item -> inner(item, depth));
        }
        if (value instanceof Map<?, ?> fields) {
            unfold(fields.size());
            PlainRecord json = asJson(fields);
            fields.forEach((name, field) -> json.put(name, inner(field, depth)));
            return json;
        }
        NameHandle handle = References.handleOf(value);
        if (handle != null && passesPromises) {
            references.add(handle);
        }
        return value;
    }

    /** An empty map for these fields. JavaScript may pass a record for one of another class, which reads it as JSON. */
    private PlainRecord asJson(Map<?, ?> fields) {
        long nowMillis = relay.scope().dateOfMapsMillis();
        return fields instanceof PlainRecord plain
                ? plain.emptiedAsJson(askedMillis, nowMillis)
                : PlainRecord.speltOutBetween(askedMillis, nowMillis);
    }

    /** The call that returned the whole did run, whatever became of a promise inside it. */
    private @Nullable Object inner(@Nullable Object part, int depth) {
        try {
            return isSimple(part) ? part : whole(part, depth + 1);
        } catch (Failure failure) {
            throw Outcomes.toFailure(Outcomes.threw(failure, Problems.ORIGIN));
        }
    }

    private static boolean isSimple(@Nullable Object value) {
        return value == null || value instanceof String || value instanceof Number || value instanceof Boolean;
    }

    /** Follows a path, and leaves a promise at its end as it is. */
    private @Nullable Object locate(@Nullable Object expression, int depth) {
        if (depth > MOST_DEPTH) {
            throw Problems.unknown(
                    "ValueTooDeep", "a value is nested more than " + MOST_DEPTH + " deep, or contains itself");
        }
        if (!(expression instanceof Slot.Path(Slot slot, List<?> steps))) {
            return expression;
        }
        read(1L + steps.size());
        askedMillis = slot.askedMillis;
        Object value = switch (slot.state) {
            case Slot.Undecided _ -> await(slot, slot::whenDecided);
            case Slot.Holding(NameHandle handle) -> reference(handle);
            case Slot.Copied(Value data) ->
                decode(slot, () -> {
                    Unfolding.makeRoomFor(data.sizeBytes());
                    return Values.decode(data, Scalar.ANY, relay.scope());
                });
            case Slot.Failed(Failure failure) -> throw failure;
            case Slot.Written written -> locate(written.value(), depth + 1);
        };
        for (Object step : steps) {
            value = locate(part(open(value), step), depth + 1);
        }
        return value;
    }

    /** What a promise resolved to. */
    private @Nullable Object open(@Nullable Object value) {
        NameHandle handle = References.handleOf(value);
        if (!(value instanceof Promise<?> promise) || (handle != null && !Names.isPromise(handle.name()))) {
            return value;
        }
        if (handle == null) {
            return open(promise.get());
        }
        return promise.isSettled()
                ? open(decode(handle, () -> {
                    Unfolding.makeRoomFor(relay, handle);
                    return promise.get();
                }))
                : await(handle, task -> relay.whenSettled(handle, task));
    }

    private @Nullable Object decode(Object source, Supplier<@Nullable Object> decoder) {
        if (!decoded.containsKey(source)) {
            Object value = decoder.get();
            read(itemsIn(value));
            decoded.put(source, value);
        }
        return decoded.get(source);
    }

    private static long itemsIn(@Nullable Object value) {
        Collection<?> parts = switch (value) {
            case List<?> items -> items;
            case Map<?, ?> fields -> fields.values();
            case null, default -> List.of();
        };
        long items = parts.size();
        for (Object part : parts) {
            items += isSimple(part) ? 0 : itemsIn(part);
        }
        return items;
    }

    private void unfold(long items) {
        unfoldedItems += items;
        limit(unfoldedItems);
    }

    private void read(long items) {
        readItems += items;
        limit(readItems);
    }

    private static void limit(long items) {
        if (items > MOST_ITEMS) {
            throw Problems.unknown(
                    "ValueTooLarge", "a value, with the results that it names, has more than " + MOST_ITEMS + " items");
        }
    }

    private @Nullable Object part(@Nullable Object value, Object step) {
        String name = step.toString();
        if (UNKNOWN.equals(value)) {
            return UNKNOWN;
        } else if (value instanceof Map<?, ?> fields) {
            return fields.get(name);
        } else if (value instanceof List<?> items) {
            boolean isThere = name.matches("0|[1-9][0-9]{0,8}") && Integer.parseInt(name) < items.size();
            return isThere ? items.get(Integer.parseInt(name)) : null;
        } else if (References.handleOf(value) != null) {
            throw unreadable(Problems.unsupported(
                    "reading the property " + Values.quote(name) + " of an object: call a method"));
        }
        throw unreadable(
                Problems.notRun("TypeError", "a value that has no parts has no property " + Values.quote(name)));
    }

    /** A call that needs the part does not run. If it is only to be shown, the call that it came from has run. */
    private Failure unreadable(Failure notRun) {
        return passesPromises ? notRun : Problems.unknown(notRun.type(), notRun.message());
    }

    private static Object reference(NameHandle handle) {
        return Names.kind(handle.name()) == Names.Kind.RESOLVER
                ? References.resolver(handle)
                : References.promise(handle, Scalar.ANY);
    }

    private Object await(Object source, Consumer<Runnable> wait) {
        waits.put(source, wait);
        return UNKNOWN;
    }
}
