package dev.vatline.simulator.recovery;

import dev.vatline.api.Promise;

interface BranchSteps {
    void tick();

    void answered(Promise<Long> answer, long number);
}
