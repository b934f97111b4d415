package dev.vatline.runtime.service;

import dev.vatline.api.Promise;
import java.util.List;
import java.util.Optional;

/** The steps of a {@link CallQueue}. */
interface QueueSteps {
    void tick();

    void retry(long number);

    void expire(long number);

    Promise<OldLanePage> lanesJoined(List<Promise<Optional<OldLanePage.OldLane>>> answers, Optional<Long> last);
}
