package dev.vatline.kernel.order;

import dev.vatline.kernel.Observer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Context;
import dev.vatline.kernel.frame.Steps;

/** Tells the observer as traced calls start and end. Each message of a chain counts. */
public final class TracedCalls {
    public Observer observer = Observer.NONE;

    public void sent(Context context, Steps steps) {
        count(context, steps.length());
    }

    /** The call has been delivered or rejected, or has stopped here. Whatever goes on of it counts as sent anew. */
    public void taken(Call call) {
        count(call.context(), -call.steps().length());
    }

    private void count(Context context, int change) {
        if (context.trace() != null) {
            observer.callsUnderWay(context.trace(), change);
        }
    }
}
