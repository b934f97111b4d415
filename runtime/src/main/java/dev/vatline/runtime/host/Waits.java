package dev.vatline.runtime.host;

import dev.vatline.api.Remote;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets the parts of a host save its steps. */
interface Waits {
    /** With a timeout and no promises, it waits for that time. */
    HostSteps after(Collection<? extends Remote> promises, @Nullable Duration timeout);

    default HostSteps after(Duration delay) {
        return after(List.of(), delay);
    }

    default HostSteps after(Remote promise) {
        return after(List.of(promise), null);
    }
}
