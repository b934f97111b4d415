package dev.vatline.runtime.service;

import dev.vatline.values.service.WorkerDesk;
import dev.vatline.wire.Outcome;

/** The failures with which a service ends a call in place of an attempt. */
final class Unattempted {
    private Unattempted() {}

    static Outcome.Failure full(long backlogBytes) {
        return failure("ServiceFull", "its backlog has reached " + backlogBytes + " bytes");
    }

    static Outcome.Failure behindARefusal() {
        return failure("ServiceFull", "an earlier call on this reference found the backlog full: call renewService");
    }

    static Outcome.Failure behindALoss() {
        return failure("Stranded", "an earlier call on this reference may have been lost: call renewService");
    }

    static Outcome.Failure tooLarge() {
        return failure(
                "TooLarge",
                "a call to a service can have %d KiB and 1000 references"
                        .formatted(Math.min(WorkerDesk.MOST_BYTES, ServiceProgram.mostWeight()) >> 10));
    }

    static Outcome.Failure onlyForWorkers() {
        return failure("UnknownMethod", "only a worker's desk takes " + WorkerDesk.EXCHANGE);
    }

    static Outcome.Failure onlyForHosts() {
        return failure("UnknownMethod", "only the cluster itself can send a topic's entries");
    }

    static Outcome.Failure badDeadline(String why) {
        return failure("MalformedValue", why);
    }

    static Outcome.Failure gaveUp(String why) {
        return failure("ServiceGaveUp", why);
    }

    /**
     * A restored cluster goes on from a state that another went on from too. So that one may have made any of its calls, even one that a
     * timer sends a year later.
     */
    static Outcome.Failure asFarAsKnown(Outcome.Failure failure, boolean mayHaveRunHere) {
        if (ServiceProgram.cluster().isRestored()) {
            return failure.afterARestore();
        }
        return mayHaveRunHere && failure.certainty() == Outcome.Certainty.NOT_RUN ? failure.asUnknown() : failure;
    }

    private static Outcome.Failure failure(String type, String why) {
        String origin = "service " + ServiceProgram.scope().delivery().vatName();
        return asFarAsKnown(new Outcome.Failure(Outcome.Certainty.NOT_RUN, type, why, origin), false);
    }
}
