package dev.vatline.simulator.saved;

import dev.vatline.api.Promise;

interface DeskSteps {
    void answered(String line, Promise<Long> number);

    void ring(String line);
}
