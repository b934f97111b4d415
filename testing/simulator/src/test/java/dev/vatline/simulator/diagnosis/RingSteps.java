package dev.vatline.simulator.diagnosis;

import dev.vatline.api.Promise;
import java.time.Instant;

interface RingSteps {
    void start(Ring first, Ring.Baton baton);

    Promise<Void> nothing();

    void resume(Ring.Baton baton, Instant earliest);
}
