package dev.vatline.wire.session;

import dev.vatline.wire.Value;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who is at the other end of a client's connection.
 *
 * @param name sessions of different principals never meet, whatever they are called
 * @param grant what it may ask of hosts. The kernel carries this with each such call, and never reads it.
 * @param objection says why it may not send a message to any other object, or gives null
 * @param isDeniedReference whether a message to a host asks for a reference that it may not have
 */
public record Principal(
        String name,
        byte[] grant,
        Function<Value, @Nullable String> objection,
        Predicate<Value> isDeniedReference,
        CallRate rate) {
    public Principal(String name, byte[] grant) {
        this(name, grant, _ -> null, _ -> false, CallRate.UNLIMITED);
    }
}
