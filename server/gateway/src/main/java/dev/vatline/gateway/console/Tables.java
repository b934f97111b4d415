package dev.vatline.gateway.console;

import dev.vatline.kernel.Census;
import java.util.LinkedHashMap;
import java.util.Map;

/** The names under which a kernel's tables are shown. */
final class Tables {
    private Tables() {}

    static Map<String, Long> sizes(Census census) {
        Map<String, Long> sizes = new LinkedHashMap<>();
        sizes.put("vats", census.vats());
        sizes.put("sessions", census.sessions());
        sizes.put("objects", census.objects());
        sizes.put("places", census.places());
        sizes.put("promise_handles", census.promiseHandles());
        sizes.put("settled_promises", census.settledPromises());
        sizes.put("object_handles", census.objectHandles());
        sizes.put("tickets", census.tickets());
        sizes.put("seams", census.seams());
        sizes.put("continuations", census.continuations());
        sizes.put("held_frames", census.heldFrames());
        sizes.put("unacknowledged_frames", census.unacknowledgedFrames());
        sizes.put("failures", census.failures());
        sizes.put("parked_turns", census.parkedTurns());
        sizes.put("stalled_turns", census.stalledTurns());
        return sizes;
    }
}
