package dev.vatline.oracle.program;

import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that an {@link Actor} can do in one turn of one object. Whoever implements it decides what the random programs run
 * on: a bare kernel, the public programming model, or a client.
 */
public interface Stage {
    Voice voice();

    Ref self();

    /** Makes an object in this vat, and returns this turn as that object takes part in it. */
    Stage makeObject();

    Result.Data state();

    void save(Result.Data state);

    /** Saves a row, or with null deletes it. */
    void put(int key, Result.@Nullable Data row);

    /** Some rows with {@code from <= key < to}, as they were when the turn began. */
    List<Result.Data> rows(int from, int to, int limit, boolean descending);

    /**
     * Saves a message to this object.
     *
     * @return what {@link #cancel} takes, or zero if this wait cannot be cancelled
     */
    long await(Result.Data message, List<Ref> promises, int needed, long deadlineMillis);

    /** Saves a message for when the connection to a reference is cut. Returns as {@link #await} does. */
    long awaitCut(Result.Data message, Ref ref);

    void cancel(long wait);

    void renew(Ref ref);
}
