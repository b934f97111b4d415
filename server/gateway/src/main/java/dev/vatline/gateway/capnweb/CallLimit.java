package dev.vatline.gateway.capnweb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.gateway.session.CallerMemory;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says when a conversation has so many calls without a result that it takes no more. Those results may depend on answers that
 * JavaScript has sent behind its further calls. So if it stands still while answers are owed, it reads on, as far as its
 * memory allows.
 */
final class CallLimit {
    /** How the messages start that make no call, as the package writes them. */
    private static final List<byte[]> OTHER_MESSAGES = Stream.of("resolve", "reject", "release", "pull")
            .map(kind -> ("[\"" + kind + "\",").getBytes(UTF_8))
            .toList();

    private final ConversationSlots slots;
    private final Dispatcher dispatcher;
    private final Guests guests;
    private final CallerMemory.Share share;
    private boolean hasTakenCall;
    private boolean readsOn;

    CallLimit(ConversationSlots slots, Dispatcher dispatcher, Guests guests, CallerMemory.Share share) {
        this.slots = slots;
        this.dispatcher = dispatcher;
        this.guests = guests;
        this.share = share;
    }

    boolean isReached() {
        return slots.awaitsTooMany() || dispatcher.isFull();
    }

    /** Whether a message is to be handled now. */
    boolean admits(byte[] message) {
        readsOn &= isReached() && guests.isOwedAnswers();
        boolean hasRoom = !isReached()
                || (readsOn && slots.unsettledBytes() + dispatcher.heldBytes() <= share.limitBytes() / 4 * 3);
        hasTakenCall |= hasRoom;
        return hasRoom || OTHER_MESSAGES.stream().anyMatch(start -> startsWith(message, start));
    }

    /** Comes about once a second. */
    void tick() {
        readsOn |= !hasTakenCall && isReached() && guests.isOwedAnswers();
        hasTakenCall = false;
    }

    private static boolean startsWith(byte[] message, byte[] start) {
        return Arrays.equals(message, 0, Math.min(message.length, start.length), start, 0, start.length);
    }
}
