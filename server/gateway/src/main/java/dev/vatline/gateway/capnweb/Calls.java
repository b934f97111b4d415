package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.client.Relay;
import dev.vatline.values.References;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Carries out what JavaScript pushes: calls on references, on resolvers and on the main object, and reads of fields. */
final class Calls {
    private final Relay relay;
    private final ConversationSlots slots;
    private final Guests guests;
    private final Dispatcher dispatcher;
    private @Nullable Trace trace;

    Calls(Relay relay, ConversationSlots slots, Guests guests, Dispatcher dispatcher, @Nullable Trace trace) {
        this.relay = relay;
        this.slots = slots;
        this.guests = guests;
        this.dispatcher = dispatcher;
        this.trace = trace;
    }

    void push(@Nullable Object json, Slot result) {
        result.askedMillis = slots.nowMillis();
        var reading = new MessageReader(slots, guests);
        try {
            if (json instanceof List<?> form && form.size() == 4 && "pipeline".equals(form.getFirst())) {
                call(
                        reading,
                        MessageReader.id(form, 1),
                        MessageReader.list(form, 2),
                        reading.items(MessageReader.list(form, 3)),
                        result);
            } else {
                slots.write(result, reading.finish(reading.value(json)));
            }
        } catch (Failure | ValueException refusal) {
            slots.fail(result, Problems.notSent(refusal));
        }
    }

    private void call(MessageReader reading, long id, List<?> path, List<@Nullable Object> arguments, Slot result) {
        String method = path.isEmpty() ? "" : String.valueOf(path.getLast());
        if (path.isEmpty()) {
            reading.refuse(Problems.unsupported("calling an object as a function: call one of its methods"));
        }
        if (id == 0) {
            callMain(path.size() == 1 ? method : path.toString(), reading.finish(arguments), arguments, result);
            return;
        }
        Slot.Path target = reading.path(id, path.subList(0, Math.max(0, path.size() - 1)));
        Trace traced = trace;
        submit(target, reading.finish(arguments), result, (object, values) -> {
            send(object, method, (List<?>) Objects.requireNonNull(values), traced, result);
        });
    }

    @SuppressWarnings("unchecked") // Plain data has no types to check.
    private void send(@Nullable Object target, String method, List<?> arguments, @Nullable Trace traced, Slot result) {
        if (target instanceof Remote reference && References.handleOf(reference) != null) {
            follow(result, relay.traced(traced, () -> References.call(reference, method, arguments)));
        } else if (target instanceof Resolver<?> resolver) {
            Object value = arguments.isEmpty() ? null : arguments.getFirst();
            Runnable decision = switch (method) {
                case "resolve" -> () -> ((Resolver<Object>) resolver).resolve(value == null ? Promise.done() : value);
                case "reject" -> () -> resolver.reject(Guests.thrown(value));
                default -> throw unknownMethod("a resolver", method, "resolve and reject");
            };
            relay.confirm(decision, failure -> saved(result, failure));
        } else {
            throw Problems.notCallable("the target of the call is not an object");
        }
    }

    private void callMain(String method, Expression whole, List<@Nullable Object> arguments, Slot result) {
        Object first = arguments.isEmpty() ? null : arguments.getFirst();
        switch (method) {
            case "lookup" -> lookUp(whole, result);
            case "promise" -> {
                result.isPassable = true;
                slots.write(result, new Expression(first, whole.mentioned(), true, whole.bytes()));
            }
            case "trace" -> {
                slots.letGo(whole.mentioned());
                trace = first instanceof String header ? Relay.trace(header) : null;
                if (first != null && trace == null) {
                    throw Problems.notRun("WrongType", "trace takes a W3C traceparent, or null");
                }
                nothing(result);
            }
            case "saved" -> {
                slots.letGo(whole.mentioned());
                dispatcher.whenSent(() -> relay.whenSaved(failure -> saved(result, failure)));
            }
            default -> {
                slots.letGo(whole.mentioned());
                throw unknownMethod("the main object", method, "lookup, promise, saved and trace");
            }
        }
    }

    private void lookUp(Expression name, Slot result) {
        result.isPassable = true;
        Trace traced = trace;
        submit(null, name, result, (_, arguments) -> {
            if (!(arguments instanceof List<?> list && list.size() == 1 && list.getFirst() instanceof String vat)) {
                throw Problems.notRun("WrongType", "lookup takes a vat's name");
            }
            follow(result, relay.traced(traced, () -> relay.frontDesk().lookup(vat, "")));
        });
    }

    private void submit(Slot.@Nullable Path target, Expression arguments, Slot result, Dispatcher.Action action) {
        dispatcher.submit(target, arguments, result, cause -> slots.fail(result, Problems.notSent(cause)), action);
    }

    private void follow(Slot result, Remote promise) {
        slots.follow(result, Objects.requireNonNull(References.handleOf(promise)));
    }

    private void saved(Slot result, @Nullable Failure failure) {
        if (failure == null) {
            nothing(result);
        } else {
            slots.fail(result, failure);
        }
    }

    private void nothing(Slot result) {
        slots.decide(result, new Slot.Copied(Value.EMPTY), 0);
        slots.mayForget(result);
    }

    private static Failure unknownMethod(String owner, String method, String known) {
        return Problems.notRun("UnknownMethod", owner + " has no method " + Values.quote(method) + "; it has " + known);
    }
}
