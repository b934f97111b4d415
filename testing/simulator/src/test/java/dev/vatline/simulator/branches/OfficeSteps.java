package dev.vatline.simulator.branches;

import dev.vatline.api.Promise;
import java.time.Instant;

interface OfficeSteps {
    void paid(Promise<String> answer);

    void toured(Promise<Integer> result);

    void open(Instant time);

    void remind();
}
