package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import java.time.Instant;

interface AlarmSteps {
    void ring(int id, Instant due);

    Promise<Void> wake();
}
