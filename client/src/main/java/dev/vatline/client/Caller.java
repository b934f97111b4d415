package dev.vatline.client;

import dev.vatline.values.Orders;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What one thread of the program is in the middle of. */
final class Caller {
    /** The request that its calls are being gathered into. */
    @Nullable
    Draft block;

    @Nullable
    Trace trace;

    /** The call that it is handling on an exported object. */
    @Nullable
    UUID call;

    /** Of the service's call that it is attempting. */
    @Nullable
    LanePosition position;

    /** Whether it is the loop, which cannot wait for room to send. */
    boolean isLoop;

    /** Whether its calls are the client's own bookkeeping, whose failures are never listed. */
    boolean isQuiet;

    /** Whether it is sending a worker's exchange that reports nothing. */
    boolean isHeartbeat;

    /** The first refusal among its requests since it last asked whether they were saved. The loop owns this and the next. */
    Outcome.@Nullable Failure refusal;

    /** Whether one of those had no result to fail. */
    boolean hasLostSend;

    /** How many sends the client had lost when this thread first used it, or last asked. The loop owns this. */
    long lostSendsBefore;

    /** Of the values that it is writing. */
    @Nullable
    Orders orders;

    private Map<Long, Held> mentioned = new HashMap<>();

    /** One that is no thread of the program's, and hears of no other's refusals. */
    Caller() {
        this(Long.MAX_VALUE);
    }

    Caller(long lostSendsBefore) {
        this.lostSendsBefore = lostSendsBefore;
    }

    /** Keeps a handle reachable until the value that is being written is in a request. */
    void mention(Held held) {
        mentioned.put(held.name(), held);
    }

    @Nullable
    Held mentioned(long name) {
        return mentioned.get(name);
    }

    /** The handles for the references of the value that was just written. Its orders must have been taken. */
    List<Held> takeMentions(long[] references) {
        orders = null;
        if (mentioned.isEmpty()) {
            return List.of();
        }
        List<Held> handles = new ArrayList<>(references.length);
        for (long name : references) {
            handles.add(Objects.requireNonNull(mentioned.get(name), "a value names a handle that it did not mention"));
        }
        mentioned = new HashMap<>();
        return handles;
    }
}
