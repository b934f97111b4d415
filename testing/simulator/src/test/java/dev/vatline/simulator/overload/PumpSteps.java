package dev.vatline.simulator.overload;

import dev.vatline.api.Promise;

interface PumpSteps {
    Promise<Void> pump(Sink target, Flooder.Flood flood);

    void found(int vats, int bytes, boolean pauses);

    void count(Promise<Void> result);

    void release(Flooder keeper, Sink beyond);
}
