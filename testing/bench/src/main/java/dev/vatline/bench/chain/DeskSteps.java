package dev.vatline.bench.chain;

import dev.vatline.api.Promise;

interface DeskSteps {
    void tick();

    void chainEnded(Station end);

    void answered(Promise<Long> answer, long id);

    void refused(Promise<Long> answer);

    void released(Promise<Long> answer, long id);
}
