package dev.vatline.kernel.order;

import dev.vatline.kernel.Observer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Context;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.wire.Trace;
import org.jspecify.annotations.Nullable;

/** Tells the observer as traced calls start and end. Each message of a chain counts. */
public final class TracedCalls {
    public Observer observer = Observer.NONE;

    public void sent(Context context, Steps steps) {
        count(context.trace(), steps.length());
    }

    /** The call has been delivered or rejected, or has stopped here. Whatever goes on of it counts as sent anew. */
    public void taken(Call call) {
        count(call.context().trace(), -call.steps().length());
    }

    /** A saved step counts as one call, until it runs or is dropped. */
    public void count(@Nullable Trace trace, int change) {
        if (trace != null) {
            observer.callsUnderWay(trace, change);
        }
    }
}
