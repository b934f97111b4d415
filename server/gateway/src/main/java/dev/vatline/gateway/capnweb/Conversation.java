package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import dev.vatline.client.Relay;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.gateway.session.CallerMemory;
import dev.vatline.platform.Loop;
import dev.vatline.wire.Trace;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One Cap'n Web session, spoken through one client session. It takes the next message only while the cluster, the other
 * side and its memory all have room, so a caller who is too fast is slowed by TCP. Its loop owns it.
 */
final class Conversation {
    /** How long it may have no room, with nothing moving, before it is cut. */
    private static final int STUCK_SECONDS = 60;

    /** Then other conversations get a turn. */
    private static final int MESSAGES_A_TURN = 1024;

    private final Relay relay;
    private final Loop loop;
    private final Transport transport;
    private final CallerMemory.Share share;
    private final Outlet outlet;
    private final ConversationSlots slots;
    private final Dispatcher dispatcher;
    private final Guests guests;
    private final Calls calls;
    private final CallLimit limit;
    private int pulls;
    private int stuckSeconds;
    private boolean isScheduled;
    private boolean awaitsRoom;
    private boolean isOver;

    Conversation(Relay relay, Loop loop, Transport transport, CallerMemory.Share share, @Nullable Trace trace) {
        this.relay = relay;
        this.loop = loop;
        this.transport = transport;
        this.share = share;
        outlet = new Outlet(transport);
        slots = new ConversationSlots(relay, loop, share, this::moved);
        dispatcher = new Dispatcher(relay, loop, slots, share, this::moved, this::abort);
        guests = new Guests(relay, loop, slots, dispatcher, outlet, share, transport.isTwoWay());
        calls = new Calls(relay, slots, guests, dispatcher, trace);
        limit = new CallLimit(slots, dispatcher, guests, share);
    }

    /** Does all that can be done now. The transport calls it when a message has come, or there is room for one. */
    void work() {
        if (isOver) {
            return;
        }
        try {
            outlet.resume();
            for (int left = MESSAGES_A_TURN; !isOver && mayRead(); left--) {
                byte[] message = left == 0 ? null : transport.receive(limit::admits);
                if (message == null) {
                    if (left == 0) {
                        moved();
                    }
                    break;
                }
                handle(message);
            }
        } catch (Problems.Breach breach) {
            abort(breach.failure());
        }
        if (!isOver) {
            transport.idle();
        }
    }

    /** Comes about once a second. */
    void tick() {
        limit.tick();
        if (isOver || !limit.isReached()) {
            stuckSeconds = 0;
        } else if (++stuckSeconds >= STUCK_SECONDS) {
            cut("too many of this session's calls have had no result for " + STUCK_SECONDS + " seconds");
        }
        work();
    }

    /** Whether everything that was asked for has been sent. */
    boolean isAnswered() {
        return pulls == 0;
    }

    boolean isBackedUp() {
        return outlet.isBackedUp();
    }

    /** Runs a task once every call so far has been given to the client session. */
    void whenSent(Runnable task) {
        dispatcher.whenSent(task);
    }

    /** Nothing more reaches the other side, but its calls still go on. */
    void mute() {
        slots.giveUpPulls();
        outlet.close();
        dispatcher.stopAtFirstRefusal();
    }

    void abort(Failure reason) {
        if (!isOver) {
            outlet.send(Writing.abort(slots, reason));
            close();
            transport.end(reason);
        }
    }

    void close() {
        if (!isOver) {
            isOver = true;
            slots.giveUpPulls();
            outlet.close();
            dispatcher.refuseAll(Problems.unknown("SessionEnded", "the JavaScript session has ended"));
            slots.releaseAll();
            share.close();
        }
    }

    private void moved() {
        stuckSeconds = 0;
        if (!isScheduled) {
            isScheduled = true;
            loop.execute(() -> {
                isScheduled = false;
                work();
            });
        }
    }

    private boolean mayRead() {
        if (!slots.makeRoom()) {
            cut("this session holds %d references and results, which passes its budget of %d KiB: dispose of them"
                    .formatted(slots.size(), share.limitBytes() >> 10));
            return false;
        }
        awaitsRoom = awaitsRoom
                || !relay.hasRoom(() -> {
                    awaitsRoom = false;
                    work();
                });
        return !awaitsRoom && !outlet.isBackedUp();
    }

    private void cut(String why) {
        abort(Problems.unknown("ConnectionCut", why));
    }

    private void handle(byte[] bytes) {
        List<?> message = parse(bytes);
        switch (message.getFirst()) {
            case String kind
            when kind.equals("push") && message.size() > 1 -> calls.push(message.get(1), slots.nextResult());
            case String kind when kind.equals("pull") -> pull(MessageReader.id(message, 1));
            case String kind when kind.equals("release") -> slots.dispose(MessageReader.id(message, 1));
            case String kind
            when (kind.equals("resolve") || kind.equals("reject")) && message.size() > 2 ->
                guests.decided(MessageReader.id(message, 1), kind.equals("reject"), message.get(2));
            case String kind
            when kind.equals("pipe") || kind.equals("stream") -> refuseStream(message, kind.equals("stream"));
            case String kind when kind.equals("abort") -> abort(Problems.unknown("SessionEnded", "the client aborted"));
            case null, default -> throw MessageReader.malformed(message);
        }
    }

    private static List<?> parse(byte[] bytes) {
        try {
            if (JsonValues.read(bytes) instanceof List<?> message && !message.isEmpty()) {
                return message;
            }
            throw new Problems.Breach("a message must be a JSON array that starts with its kind");
        } catch (IllegalArgumentException notJson) {
            throw new Problems.Breach("a message " + notJson.getMessage());
        }
    }

    /** Both take an id. A write to a stream is answered and released without being asked. */
    private void refuseStream(List<?> message, boolean isWrite) {
        new MessageReader(slots, guests).discard(isWrite ? message.getLast() : null);
        Slot slot = slots.nextResult();
        long id = slot.id;
        slot.isUnseen = false;
        slots.fail(slot, Problems.unsupported("streams"));
        if (isWrite) {
            pull(id);
            slots.release(id);
        }
    }

    private void pull(long id) {
        Slot slot = slots.find(id);
        if (slot == null) {
            pulls++;
            outlet.inTurn(() -> answer(Writing.reject(slots, id, Problems.gone())));
        } else if (!outlet.isClosed() && slots.pull(slot)) {
            pulls++;
            Evaluation.whenKnown(
                    relay,
                    outlet,
                    () -> {
                        if (!slots.isPulled(slot)) {
                            throw Problems.gone();
                        }
                        return new Slot.Path(slot, List.of());
                    },
                    value -> show(slot, () -> resolve(id, value)),
                    failure -> show(slot, () -> Writing.reject(slots, id, failure)));
        }
    }

    private byte[] resolve(long id, @Nullable Object value) {
        try {
            return Writing.resolve(slots, id, value);
        } catch (Failure failure) {
            return Writing.reject(slots, id, failure);
        }
    }

    private void show(Slot slot, Supplier<byte[]> message) {
        if (!outlet.isClosed()) {
            slots.see(slot);
            answer(message.get());
        }
        slots.shown(slot);
    }

    private void answer(byte[] message) {
        outlet.send(message);
        pulls--;
        moved();
    }
}
