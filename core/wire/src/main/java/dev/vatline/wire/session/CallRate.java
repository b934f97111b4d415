package dev.vatline.wire.session;

import dev.vatline.wire.Act;
import java.util.List;

/** How fast a {@link Principal} may make calls. A request over its rate waits, with all that follows it on its connection. */
public interface CallRate {
    CallRate UNLIMITED = _ -> true;

    /** Whether a request may run now. If so, its calls are counted. */
    boolean admits(List<Act> acts);

    /** Whether a request that had to wait is worth offering again. */
    default boolean hasRecovered() {
        return true;
    }

    /** The most that a client may have unsaved. Its acknowledgments wait behind that. */
    default long windowBytes() {
        return Long.MAX_VALUE;
    }
}
