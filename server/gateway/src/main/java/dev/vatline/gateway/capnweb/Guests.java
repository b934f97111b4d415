package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import dev.vatline.base.Names;
import dev.vatline.client.Relay;
import dev.vatline.gateway.session.CallerMemory;
import dev.vatline.gateway.session.Unfolding;
import dev.vatline.platform.Loop;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Scalar;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** JavaScript's own objects and promises, and the calls that vats make on them. */
final class Guests {
    private final Relay relay;
    private final Loop loop;
    private final ConversationSlots slots;
    private final Dispatcher dispatcher;
    private final Outlet outlet;
    private final CallerMemory.Share share;
    private final boolean isTwoWay;

    /** What JavaScript has yet to decide: our calls under positive ids, and its promises under negative ones. */
    private final Map<Long, Slot> undecided = new HashMap<>();

    private long lastCall;

    Guests(
            Relay relay,
            Loop loop,
            ConversationSlots slots,
            Dispatcher dispatcher,
            Outlet outlet,
            CallerMemory.Share share,
            boolean isTwoWay) {
        this.relay = relay;
        this.loop = loop;
        this.slots = slots;
        this.dispatcher = dispatcher;
        this.outlet = outlet;
        this.share = share;
        this.isTwoWay = isTwoWay;
    }

    /** A slot with one use. Null if the other side cannot be called. */
    @Nullable
    Slot object(long id) {
        if (!isTwoWay) {
            return null;
        }
        share.add(2 * Slot.HANDLE_BYTES);
        Slot slot = slots.make();
        slots.decide(slot, new Slot.Holding(relay.export(new Guest(id))), 0);
        return slot;
    }

    /** As {@link #object}. */
    @Nullable
    Slot promise(long id) {
        if (id >= 0 || undecided.containsKey(id)) {
            throw new Problems.Breach("a promise needs a new, negative id");
        }
        return isTwoWay ? await(id) : null;
    }

    /** Whether JavaScript has yet to answer a call, or to decide a promise of its own. */
    boolean isOwedAnswers() {
        return !undecided.isEmpty();
    }

    void dismiss(long id) {
        outlet.inTurn(() -> outlet.send(Writing.numbers("release", id, 1)));
    }

    /** Takes a {@code resolve} or a {@code reject}. */
    void decided(long id, boolean isRejected, @Nullable Object json) {
        Slot slot = undecided.remove(id);
        if (slot == null && !isTwoWay) {
            return;
        } else if (slot == null) {
            throw new Problems.Breach("nothing is waiting for the id " + id);
        }
        var reading = new MessageReader(slots, this);
        try {
            Object value = reading.value(json);
            if (isRejected) {
                reading.letGo();
                slots.fail(slot, thrown(value));
            } else {
                slots.write(slot, reading.finish(value));
            }
        } catch (Failure unusable) {
            slots.fail(slot, unusable);
        }
        slots.letGo(List.of(slot));
        dismiss(id);
    }

    static Failure thrown(@Nullable Object value) {
        return value instanceof Failure failure
                ? failure
                : new Failure(Failure.Certainty.THREW, "Error", MessageReader.describe(value), "JavaScript");
    }

    private Slot await(long id) {
        Slot slot = slots.make();
        slot.uses++;
        undecided.put(id, slot);
        return slot;
    }

    /** Otherwise it would read as the promise's own failure, and nobody would learn that a call was not delivered. */
    private static Failure inAnArgument(Failure failure) {
        String origin = failure.origin() + " (in an argument, so a JavaScript object was not called)";
        return new Failure(failure.certainty(), failure.type(), failure.message(), origin, failure.details());
    }

    private record Call(long number, Value message, Consumer<Outcome> answer) {}

    /** The unsettled promises in a value, also inside its settled ones. */
    private List<NameHandle> unsettledIn(Value value) {
        List<NameHandle> found = new ArrayList<>();
        Set<Long> seen = new HashSet<>();
        var rest = new ArrayDeque<>(List.of(value.references()));
        while (!rest.isEmpty()) {
            for (long name : rest.remove()) {
                if (Names.isPromise(name) && seen.add(name)) {
                    NameHandle promise = relay.scope().handle(name);
                    Outcome outcome = relay.peek(promise);
                    if (outcome == null) {
                        found.add(promise);
                    } else {
                        rest.add(outcome.references());
                    }
                }
            }
        }
        return found;
    }

    /**
     * The client would hold a call until the promises in it resolve, and run later calls first. So calls wait here, and
     * each goes only when it has no promise left in it.
     */
    private final class Guest implements Relay.Guest {
        private final long id;
        private final Queue<Call> calls = new ArrayDeque<>(1);
        private final RingSearch rings = new RingSearch(loop, this::breakRing);

        /** The first call, until it has been delivered or refused. */
        private @Nullable Call unread;

        private boolean isCollected;

        Guest(long id) {
            this.id = id;
        }

        @Override
        public void called(long number, Value message, Consumer<Outcome> answer) {
            calls.add(new Call(number, message, answer));
            if (calls.size() == 1) {
                next();
            } else {
                rings.start();
            }
        }

        /** Refuses the first call if it needs the result of one behind it. Returns whether any is behind another. */
        private boolean breakRing() {
            Call first = unread;
            if (first != null) {
                Set<Long> needed = unsettledIn(first.message).stream()
                        .flatMapToLong(relay::neededBy)
                        .boxed()
                        .collect(Collectors.toSet());
                if (!needed.isEmpty()
                        && calls.stream()
                                .skip(1)
                                .flatMap(later -> relay.dependentsOf(later.number).stream())
                                .anyMatch(needed::contains)) {
                    refuse(first, Problems.waitsForItself());
                }
            }
            return calls.size() > 1 && !outlet.isClosed();
        }

        @Override
        public void collected() {
            loop.execute(() -> {
                isCollected = true;
                if (calls.isEmpty()) {
                    next();
                }
            });
        }

        private void next() {
            Call call = calls.peek();
            if (call == null) {
                if (isCollected) {
                    isCollected = false;
                    share.add(-2 * Slot.HANDLE_BYTES);
                    dismiss(id);
                }
                return;
            }
            unread = call;
            Unfolding.run(() -> read(call));
        }

        private boolean isUnread(Call call) {
            return unread != null && unread.number == call.number;
        }

        private void read(Call call) {
            Unfolding.makeRoomFor(call.message.sizeBytes());
            try {
                Object decoded = Values.decode(call.message, Scalar.ANY, relay.scope());
                Evaluation.whenKnown(
                        relay,
                        outlet,
                        () -> isUnread(call) ? decoded : null,
                        message -> {
                            if (isUnread(call)) {
                                deliver(call, message);
                            }
                        },
                        failure -> refuse(call, inAnArgument(failure)));
            } catch (ValueException malformed) {
                refuse(call, Problems.notSent(malformed));
            }
        }

        private void deliver(Call call, @Nullable Object message) {
            try {
                if (outlet.isClosed()) {
                    throw Problems.notRun("VatEnded", "the JavaScript session that had this object has ended");
                }
                if (!(message instanceof List<?> parts
                        && !parts.isEmpty()
                        && parts.getFirst() instanceof String method)) {
                    throw Problems.notRun("MalformedValue", "a message must start with a method's name");
                }
                outlet.send(Writing.call(slots, id, method, parts.subList(1, parts.size())));
            } catch (Failure failure) {
                refuse(call, failure);
                return;
            }
            outlet.send(Writing.numbers("pull", ++lastCall));
            Slot result = await(lastCall);
            result.whenDecided(() -> answer(call, result));
            done();
        }

        private void answer(Call call, Slot result) {
            var value = new Expression(new Slot.Path(result, List.of()), List.of(result), true, 0);
            dispatcher.answer(
                    call.number,
                    value,
                    cause -> call.answer.accept(Outcomes.threw(cause, Problems.ORIGIN)),
                    (_, returned) -> call.answer.accept(Outcomes.of(returned, relay.scope())));
        }

        private void refuse(Call call, Failure cause) {
            call.answer.accept(Outcomes.notRun(cause, Problems.ORIGIN));
            done();
        }

        /** The call stays first until then, so that a long queue needs no deep stack and a new call does not pass. */
        private void done() {
            unread = null;
            if (calls.size() == 1) {
                calls.remove();
                next();
            } else {
                loop.execute(() -> {
                    calls.remove();
                    next();
                });
            }
        }
    }
}
