package dev.vatline.runtime.service;

import dev.vatline.values.PlainValues;
import dev.vatline.wire.Value;
import java.util.List;

/** Where a service's vat has its callers' calls, for one who reads a backup. All else in that vat is its own bookkeeping. */
public final class ServiceContents {
    private static final List<String> ACCEPTS = List.of("accept", "acceptFrom", "acceptUntil");

    private ServiceContents() {}

    /** Whether callers' own calls go to an object of this class. */
    public static boolean isLane(String className) {
        return className.equals(Lane.class.getSimpleName());
    }

    /** Whether a message hands a service's queue a packed call. A program has no such value to pass. */
    public static boolean isForAQueue(Value message) {
        String method = PlainValues.label(message.bytes());
        return (ACCEPTS.contains(method) || method.equals("offer"))
                && PlainValues.packedIn(message).size() == 1;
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
