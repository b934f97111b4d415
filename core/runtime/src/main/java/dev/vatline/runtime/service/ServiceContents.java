package dev.vatline.runtime.service;

import dev.vatline.values.PlainValues;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Where a service's vat has its callers' calls, for one who reads a backup. All else in that vat is its own bookkeeping. */
public final class ServiceContents {
    private static final List<String> ACCEPTS = List.of("accept", "acceptFrom", "acceptUntil");

    /** The queue's methods that carry a call and are sent on promises, with their numbers of arguments. */
    private static final Map<String, Integer> ON_PROMISES = Map.of("acceptFrom", 5, "acceptUntil", 6, "offer", 2);

    private ServiceContents() {}

    /** Whether callers' own calls go to an object of this class. */
    public static boolean isLane(String className) {
        return className.equals(Lane.class.getSimpleName());
    }

    /** Whether a message on a promise is one that a lane or a host sends to a queue: by its name, its arguments and the call in it. */
    public static boolean isForAQueue(Value message) {
        Integer arguments = ON_PROMISES.get(PlainValues.label(message.bytes()));
        if (arguments == null || ((List<?>) Objects.requireNonNull(PlainValues.of(message))).size() != 1 + arguments) {
            return false;
        }
        List<String> packed = PlainValues.packedIn(message).stream()
                .map(call -> PlainValues.label(call.bytes()))
                .toList();
        return packed.size() == 1 && !packed.getFirst().equals("?");
    }

    /** The callers' calls that are packed in a message to any other object of a service. */
    public static List<Value> callersIn(Value message) {
        return ACCEPTS.contains(PlainValues.label(message.bytes())) ? PlainValues.packedIn(message) : List.of();
    }

    /** Whether each row of this table has a caller's call packed in it. */
    public static boolean keepsCallers(String className, String table) {
        return isQueue(className) && table.equals("messages");
    }

    private static boolean isQueue(String className) {
        return className.equals(CallQueue.class.getSimpleName());
    }
}
