package dev.vatline.oracle.program;

import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import org.jspecify.annotations.Nullable;

/** What both a vat and a client can do in a turn. Messages are {@link Result.Data}. */
public interface Voice {
    /** A new promise, and the right to decide it. */
    record Pair(Ref promise, Ref resolver) {}

    long timeMillis();

    /** A positive number that no committed turn has had before. */
    long fresh();

    /** Adds to the history, if this turn commits. */
    void note(Event event);

    /** Sends a message, and returns its result. */
    Ref call(Ref target, Result.Data message);

    /** Sends a message that has no result. */
    void tell(Ref target, Result.Data message);

    Pair makePromise();

    void resolve(Ref resolver, Result result);

    /** A promise that resolves to empty data when the connection to a reference has room. */
    Ref room(Ref ref);

    /** Null if the vat has not been told. */
    @Nullable
    Result outcome(Ref promise);
}
