package dev.vatline.runtime.service;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.kernel.order.SettledValues;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Packed;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;

/** What a service's callers hold. It takes any call, and puts it in the queue of its lane. */
final class Lane extends Durable<Void> implements Service.AnyMethod, TurnRunner.Forwarder {
    private final Service service;
    private final String lane;

    Lane(Service service, String lane) {
        this.service = service;
        this.lane = lane;
    }

    @Override
    public Outcome forward(Value message, TurnScope scope) {
        if (message.references().length > WorkerDesk.MOST_REFERENCES
                || bytesOf(message, scope) > WorkerDesk.MOST_BYTES) {
            throw new Failure(
                    Failure.Certainty.NOT_RUN,
                    "TooLarge",
                    "a call to a service can have 4 MiB and 1000 references",
                    scope.origin());
        }
        Deferred<Object> answer = newPromise();
        renew(service);
        service.accept(lane, Packed.of(message, scope), answer.resolver());
        return Outcomes.of(answer.promise(), scope);
    }

    /** With the values of its settled promises, as far as the limit. */
    static long bytesOf(Value message, TurnScope scope) {
        return message.sizeBytes()
                + SettledValues.sizeUpTo(message.references(), scope.delivery()::settled, WorkerDesk.MOST_BYTES);
    }
}
