package dev.vatline.values.service;

import dev.vatline.values.Packed;
import dev.vatline.values.Scope;
import dev.vatline.values.Shapes;
import dev.vatline.values.ValueException;
import dev.vatline.values.ValueReader;
import dev.vatline.values.Values;
import dev.vatline.wire.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call to a service with its deadline, in one message, so that no attempt can start between the two. From cluster version 6 on. */
public record TimedCall(long deadlineMillis, Packed call) {
    /** No Java method has this name, so an object that is no lane refuses the call. */
    public static final String METHOD = "service.deadline";

    public Value message(Scope scope) {
        return Values.message(METHOD, List.of(this), scope);
    }

    /** Null, or throws a {@link ValueException}, if the message has another form. */
    public static @Nullable TimedCall in(Value message, Scope scope) {
        ValueReader in = ValueReader.open(message, scope);
        in.startList();
        var _ = in.nextName();
        return in.nextValue(Shapes.of(TimedCall.class)) instanceof TimedCall timed && timed.call != null ? timed : null;
    }
}
