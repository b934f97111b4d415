package dev.vatline.runtime.service;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Table;
import dev.vatline.base.CallId;
import dev.vatline.base.Versions;
import dev.vatline.kernel.order.SettledValues;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Packed;
import dev.vatline.values.Values;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.UUID;

/** What a service's callers hold. It takes any call, and puts it in the queue of its lane, until one is refused. */
final class Lane extends Durable<Void> implements Service.AnyMethod, TurnRunner.Forwarder {
    private final Service service;
    private final String lane;

    /** Has one row once it is broken, since a forwarder's fields are never saved again. */
    private final Table<String, Boolean> broken = table();

    Lane(Service service, String lane) {
        this.service = service;
        this.lane = lane;
    }

    @Override
    public Outcome forward(Value message, TurnScope scope) {
        String method = Values.methodOf(message);
        if (method.equals(WorkerDesk.EXCHANGE)) {
            return Unattempted.onlyForWorkers();
        } else if (method.equals(BREAK)) {
            breakOff();
            return Outcome.Data.NOTHING;
        } else if (broken.containsKey("")) {
            return Unattempted.behindARefusal();
        } else if (message.references().length > WorkerDesk.MOST_REFERENCES
                || bytesOf(message, scope) > WorkerDesk.MOST_BYTES
                || !fitsABatch(message)) {
            return Unattempted.tooLarge();
        }
        Deferred<Object> answer = newPromise();
        renew(service);
        CallId id = scope.delivery().callId();
        // An id shows that the version has been raised, which a restored node may have yet to hear.
        if (id != null || ServiceProgram.cluster().clusterVersion() >= Versions.SECOND) {
            UUID key = id == null ? globalId() : new UUID(id.prefix(), id.name());
            service.acceptFrom(this, lane, key, Packed.of(message, scope), answer.resolver());
        } else {
            service.accept(lane, Packed.of(message, scope), answer.resolver());
        }
        return Outcomes.of(answer.promise(), scope);
    }

    @Override
    public void breakOff() {
        broken.put("", true);
        renew(service);
        service.hasBroken(ServiceProgram.scope().delivery().object());
    }

    static boolean fitsABatch(Value message) {
        return WorkerDesk.weigh(message.sizeBytes(), message.references().length) <= ServiceProgram.mostWeight();
    }

    /** With the values of its settled promises, as far as the limit. */
    static long bytesOf(Value message, TurnScope scope) {
        return message.sizeBytes()
                + SettledValues.sizeUpTo(message.references(), scope.delivery()::settled, WorkerDesk.MOST_BYTES);
    }
}
