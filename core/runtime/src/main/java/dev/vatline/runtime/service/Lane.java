package dev.vatline.runtime.service;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.base.CallId;
import dev.vatline.kernel.order.SettledValues;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Uuids;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import dev.vatline.values.service.LaneName;
import dev.vatline.values.service.TimedCall;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.values.topic.Subscriber;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.Objects;
import java.util.UUID;

/** What a service's callers hold. It takes any call, and puts it in the queue of its lane, until one is refused. */
final class Lane extends Durable<Void> implements Service.AnyMethod, TurnRunner.Forwarder {
    private static final int MOST_FLUSH_BYTES = 2 << 10;

    private final Service service;
    private final String lane;

    /** Has one row once it is broken, since a forwarder's fields are never saved again. */
    private final Table<String, Boolean> broken = table();

    /**
     * Has one row after a call that could be held up on its way to the queue: the {@link Service#receipt}, through which the
     * next call goes. All of the vat shares the reference to the queue, and a renewal would let that call skip a lost one.
     */
    private final Table<String, Service> receipts = table();

    Lane(Service service, String lane) {
        this.service = service;
        this.lane = lane;
    }

    @Override
    public Outcome forward(Value message, TurnScope scope) {
        if (!Values.methodOf(message).equals(TimedCall.METHOD)) {
            return forward(message, Act.Await.NEVER, scope);
        } else if (!scope.delivery().keepsLabels()) {
            return Unattempted.badDeadline("the service's kernel is not at cluster version 6 yet");
        }
        TimedCall timed;
        Value call;
        try {
            timed = TimedCall.in(message, scope);
            if (timed == null) {
                return Unattempted.badDeadline("a deadline needs a call");
            }
            call = timed.call().unpack(scope);
            var _ = Values.methodOf(call);
        } catch (ValueException malformed) {
            return Unattempted.badDeadline(String.valueOf(malformed.getMessage()));
        }
        return forward(call, timed.deadlineMillis(), scope);
    }

    private Outcome forward(Value message, long deadlineMillis, TurnScope scope) {
        String method = Values.methodOf(message);
        if (method.equals(WorkerDesk.EXCHANGE)) {
            return Unattempted.onlyForWorkers();
        } else if (method.equals(Subscriber.RECEIVE)) {
            return Unattempted.onlyForHosts();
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
        Service receipt = receipts.get("");
        if (receipt != null && Promise.of(receipt).isSettled()) {
            if (!Promise.of(receipt).succeeded()) {
                return Unattempted.behindALoss();
            }
            receipts.remove("");
            receipt = null;
        }
        if (method.equals(LaneName.FLUSH)) {
            return Outcomes.of(behindItsCalls().flush(lane, callerIn(message)), scope);
        }
        Deferred<Object> answer = newPromise();
        renew(service);
        CallId id = scope.delivery().callId();
        UUID key = id == null ? globalId() : Uuids.keyOf(id);
        Service queue = receipt == null ? service : receipt;
        if (deadlineMillis == Act.Await.NEVER) {
            queue.acceptFrom(this, lane, key, Packed.of(message, scope), answer.resolver());
        } else {
            queue.acceptUntil(this, lane, key, Packed.of(message, scope), answer.resolver(), deadlineMillis);
        }
        // With references, and all that their promises lead to, the call may have to wait at the gate for memory.
        if (receipt != null || message.references().length > 0 || !isQueueAtHand(scope)) {
            receipts.put("", queue.receipt());
        }
        return Outcomes.of(answer.promise(), scope);
    }

    @Override
    public void breakOff() {
        broken.put("", true);
        behindItsCalls().hasBroken(ServiceProgram.scope().delivery().object());
    }

    /** The queue, for a message that must follow every call that this has passed on. */
    private Service behindItsCalls() {
        renew(service);
        Service receipt = receipts.get("");
        return receipt == null || Promise.of(receipt).isSettled() ? service : receipt;
    }

    /** A client names none, and anyone may send anything. A wrong name costs only fairness. */
    private static String callerIn(Value flush) {
        try {
            return flush.sizeBytes() > MOST_FLUSH_BYTES ? "" : Values.firstTextOf(flush);
        } catch (ValueException _) {
            return "";
        }
    }

    private boolean isQueueAtHand(TurnScope scope) {
        long name = Objects.requireNonNull(References.handleOf(service)).name();
        return scope.delivery().isAtHand(name);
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
