package dev.vatline.runtime.service;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.CallId;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Sender;
import dev.vatline.kernel.order.SettledValues;
import dev.vatline.runtime.vat.SavedState;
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
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a service's callers hold. It takes any call, and puts it in the queue of its lane, until one is refused. */
final class Lane extends Durable<Void> implements Service.AnyMethod, TurnRunner.Forwarder {
    private static final int MOST_FLUSH_BYTES = 2 << 10;

    /** The method of its only step. */
    static final String RECEIVED = "service.received";

    private final Service service;
    private final String lane;

    /** Has one row once it is broken, since a forwarder's fields are never saved again. */
    private final Table<String, Boolean> broken = table();

    /**
     * Has one row after a call that could be held up on its way to the queue: the {@link Service#receipt}, through which the
     * next call goes. All of the vat shares the reference to the queue, and a renewal would let that call skip a lost one.
     */
    private final Table<String, Service> receipts = table();

    /** Has one row from cluster version 6 on. The objects of one lane are then kin, and share a chain of receipts. */
    private final Table<String, Birth> birth = table();

    /**
     * @param number the queue's, or {@link #OLD} if the object is older than that version
     * @param lostReceipt the lane's latest receipt, if that had failed. This object is then a renewal.
     */
    record Birth(long number, long lostReceipt) {
        /** From cluster version 7 on. */
        static final long OLD = -1;
    }

    Lane(Service service, String lane, long number) {
        this.service = service;
        this.lane = lane;
        TurnScope scope = ServiceProgram.scope();
        if (scope.delivery().keepsLabels()) {
            birth.put("", new Birth(number, lostReceipt(scope)));
        }
    }

    private long lostReceipt(TurnScope scope) {
        long latest = scope.delivery().labelled(receiptLabel());
        return scope.delivery().settled(latest) instanceof Outcome.Failure ? latest : Names.NONE;
    }

    /** Comes once this is made. */
    void joinKin(TurnScope scope) {
        if (birth.containsKey("")) {
            scope.add(new Act.Kin(scope.export(this).name(), kin(scope)), 0);
        }
    }

    @Override
    public Promise<Optional<OldLanePage.OldLane>> joinKinLate() {
        TurnScope scope = ServiceProgram.scope();
        if (!birth.containsKey("")) {
            birth.put("", new Birth(Birth.OLD, lostReceipt(scope)));
            shareOwnReceipt(scope);
        }
        return Promise.of(
                Objects.requireNonNull(birth.get("")).number == Birth.OLD
                        ? Optional.of(new OldLanePage.OldLane(
                                scope.delivery().object(),
                                kin(scope),
                                Names.maker(scope.delivery().fresh(Names.Kind.RECORD))))
                        : Optional.empty());
    }

    /** Its kin's next call must follow its calls that are on their way to the queue, and theirs too. */
    private void shareOwnReceipt(TurnScope scope) {
        Service own = receipts.get("");
        if (own == null || Promise.of(own).isSettled()) {
            return;
        }
        Service latest = Objects.requireNonNull(latestReceipt());
        Service both =
                nameOf(latest) == nameOf(own) || Promise.of(latest).isSettled() ? own : own.receiptBehind(latest);
        receipts.put("", both);
        scope.add(new Act.Label(nameOf(both), receiptLabel()), 0);
        awaitReceipt(both, scope);
    }

    private LabelId kin(TurnScope scope) {
        return new LaneName(scope.delivery().vatName(), lane).label();
    }

    @Override
    public Outcome forward(Value message, TurnScope scope) {
        if (scope.delivery().isContinuation()) {
            reviewReceipt(scope);
            return Outcome.Data.NOTHING;
        } else if (!Values.methodOf(message).equals(TimedCall.METHOD)) {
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
        } else if (method.equals(JOIN_KIN) && scope.delivery().keepsLabels()) {
            return Outcomes.of(joinKinLate(), scope);
        } else if (broken.containsKey("")) {
            if (scope.delivery().sender() != null) {
                behindItsCalls().hasRefused(origin(scope));
            }
            return Unattempted.behindARefusal();
        } else if (message.references().length > WorkerDesk.MOST_REFERENCES
                || bytesOf(message, scope) > WorkerDesk.MOST_BYTES
                || !fitsABatch(message)) {
            if (scope.delivery().sender() != null) {
                var _ = behindItsCalls().flush(this, origin(scope), "");
            }
            return Unattempted.tooLarge();
        }
        Service receipt = latestReceipt();
        if (receipt != null && Promise.of(receipt).isSettled()) {
            if (!Promise.of(receipt).succeeded()) {
                receipts.put("", receipt);
                return Unattempted.behindALoss();
            }
            if (receipts.containsKey("")) {
                receipts.remove("");
            }
            receipt = null;
        }
        if (method.equals(LaneName.FLUSH)) {
            return Outcomes.of(behindItsCalls().flush(this, origin(scope), callerIn(message)), scope);
        }
        Deferred<Object> answer = newPromise();
        renew(service);
        CallId id = scope.delivery().callId();
        UUID key = id == null ? globalId() : Uuids.keyOf(id);
        Service queue = receipt == null ? service : receipt;
        if (scope.delivery().keepsLabels()) {
            queue.acceptUntil(this, origin(scope), key, Packed.of(message, scope), answer.resolver(), deadlineMillis);
        } else {
            queue.acceptFrom(this, lane, key, Packed.of(message, scope), answer.resolver());
        }
        // With references, and all that their promises lead to, the call may have to wait at the gate for memory.
        if (receipt != null || message.references().length > 0 || !isQueueAtHand(scope)) {
            Service earlier = receipts.get("");
            Service next = queue.receipt();
            receipts.put("", next);
            if (birth.containsKey("")) {
                scope.add(new Act.Label(nameOf(next), receiptLabel()), 0);
                if (earlier == null || Promise.of(earlier).isSettled()) {
                    awaitReceipt(next, scope);
                }
            }
        }
        return Outcomes.of(answer.promise(), scope);
    }

    /** The step holds this object, so that its kin learn of a loss even if its holders have let it go. */
    private static void awaitReceipt(Service receipt, TurnScope scope) {
        scope.await(Values.message(RECEIVED, List.of(receipt), scope), nameOf(receipt));
    }

    private void reviewReceipt(TurnScope scope) {
        Service own = receipts.get("");
        if (own != null && !Promise.of(own).isSettled()) {
            awaitReceipt(own, scope);
        } else if (own != null && !Promise.of(own).succeeded()) {
            renew(service);
            service.keepLost(this, lane);
        }
    }

    @Override
    public void breakOff() {
        broken.put("", true);
        behindItsCalls().hasBroken(ServiceProgram.scope().delivery().object());
    }

    /** The queue, for a message that must follow every call that this has passed on. */
    private Service behindItsCalls() {
        renew(service);
        Service receipt = latestReceipt();
        return receipt == null || Promise.of(receipt).isSettled() ? service : receipt;
    }

    /** Its own if that has failed, and otherwise the last of its kin's. */
    private @Nullable Service latestReceipt() {
        Service own = receipts.get("");
        Birth made = birth.get("");
        if (made == null
                || (own != null
                        && Promise.of(own).isSettled()
                        && !Promise.of(own).succeeded())) {
            return own;
        }
        TurnScope scope = ServiceProgram.scope();
        long latest = scope.delivery().labelled(receiptLabel());
        return latest == Names.NONE || latest == made.lostReceipt
                ? own
                : References.proxy(scope.handle(latest), Service.class);
    }

    /** No service has this name. */
    private LabelId receiptLabel() {
        return new LaneName("", lane).label();
    }

    private Service.Origin origin(TurnScope scope) {
        Birth made = birth.get("");
        Sender sender = Objects.requireNonNullElse(scope.delivery().sender(), new Sender(Names.NONE, false));
        return new Service.Origin(
                lane, sender.vat(), sender.followsUnnamed(), made == null ? 0 : Math.max(0, made.number));
    }

    static boolean hasSaved(Value state) {
        return SavedState.className(state).equals(Lane.class.getSimpleName());
    }

    static long nameOf(Remote reference) {
        return Objects.requireNonNull(References.handleOf(reference)).name();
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
        return scope.delivery().isAtHand(nameOf(service));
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
