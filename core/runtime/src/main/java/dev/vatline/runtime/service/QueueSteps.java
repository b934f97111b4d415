package dev.vatline.runtime.service;

/** The steps of a {@link CallQueue}. */
interface QueueSteps {
    void tick();

    void retry(long number);

    void expire(long number);
}
