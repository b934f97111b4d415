package dev.vatline.audit.vats;

import dev.vatline.api.Promise;

interface PistonSteps {
    Promise<Void> stroke(Tank tank, int calls, int bytesEach);

    void answered(long number, Promise<Long> answer);
}
