package dev.vatline.runtime.service;

import dev.vatline.api.Failure;
import dev.vatline.base.Versions;
import dev.vatline.values.Packed;
import dev.vatline.values.Values;
import dev.vatline.values.service.HttpStatus;
import dev.vatline.values.topic.Batch;
import dev.vatline.values.topic.Subscriber;

/** How a service treats the calls that are batches of topics. */
final class BatchCalls {
    private static final int ATTEMPTS_AT_ONE_SIZE = 3;

    private BatchCalls() {}

    static boolean isBatch(Packed message) {
        return Values.methodOf(message.unpack(ServiceProgram.scope())).equals(Subscriber.RECEIVE);
    }

    /** Whether a batch goes back to its host after this failure, so that a smaller one comes. A receiver that is away, or asks for time, is waited for. */
    static boolean mayBeTooLarge(Packed batch, int attempts, Failure failure) {
        boolean keepsFailing = attempts >= ATTEMPTS_AT_ONE_SIZE
                && failure.certainty() != Failure.Certainty.NOT_RUN
                && HttpStatus.pauseMillis(failure) == 0;
        return (keepsFailing || HttpStatus.isTooLarge(failure))
                && ServiceProgram.cluster().clusterVersion() >= Versions.V7
                && read(batch).list().size() > 1;
    }

    /** The batch as a reader of release 0.6.0 can take it. */
    static Packed withoutPrograms(Packed batch) {
        return read(batch).withoutPrograms().message(ServiceProgram.scope());
    }

    private static Batch read(Packed batch) {
        return Batch.in(batch.unpack(ServiceProgram.scope())).orElseThrow();
    }
}
