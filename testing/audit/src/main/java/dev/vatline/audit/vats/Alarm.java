package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Sets timers, and writes down when they fire. */
public interface Alarm extends Remote {
    /** One timer's firing. */
    record Ring(int id, Instant due, Instant at, long uniqueId) {}

    void set(int id, Duration delay);

    /** Returns whether the timer had not yet fired. */
    Promise<Boolean> cancel(int id);

    /** Resolves after a timer that is set now. */
    Promise<Void> sleep(Duration delay);

    Promise<List<Ring>> read();
}
