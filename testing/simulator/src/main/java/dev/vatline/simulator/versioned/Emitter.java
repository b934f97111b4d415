package dev.vatline.simulator.versioned;

import dev.vatline.api.Promise;
import dev.vatline.api.Recorded;
import dev.vatline.api.Remote;
import java.util.List;

/** A vat whose recorded calls emit entries. */
public interface Emitter extends Remote {
    String TOPIC = "lines";

    /** An item that says where it must stand, who must have asked for it, and which version emitted it. */
    record Line(String vat, long number, String key, boolean isDirect, int version) {}

    /** Emits one entry, and has {@code next} emit another from a step. The result lists both. */
    @Recorded
    Promise<List<Line>> post(String key, Emitter next, boolean isUndone);

    Promise<Line> echo(String key);
}
