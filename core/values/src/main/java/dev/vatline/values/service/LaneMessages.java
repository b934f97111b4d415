package dev.vatline.values.service;

import dev.vatline.values.PlainValues;
import dev.vatline.wire.Value;
import java.util.List;

/** Tells a program's own calls and steps from those that Vatline adds around a lane, for one who only reads them. */
public final class LaneMessages {
    /** No Java method's name has a dot. */
    private static final String PREFIX = "service.";

    private LaneMessages() {}

    /** What the program wrote, which is most often the message itself. It is empty if the program wrote nothing. */
    public static List<Value> asWritten(Value message) {
        String method = PlainValues.label(message.bytes());
        if (method.equals(TimedCall.METHOD)) {
            return PlainValues.packedIn(message);
        }
        return method.startsWith(PREFIX) ? List.of() : List.of(message);
    }
}
