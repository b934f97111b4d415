package dev.vatline.simulator.diagnosis;

import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;

interface DeskSteps {
    Promise<Long> add(Promise<Long> result);

    void pass(Resolver<Long> to, Promise<Long> result);

    Promise<Long> wake();
}
