package dev.vatline.client;

import dev.vatline.values.Orders;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.KeyUse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A request before it has a number and the kernel's names. It keeps the handles that it mentions reachable. */
final class Draft implements Work {
    /** What a step costs in memory apart from its value, so that small calls count toward the limit too. */
    private static final int STEP_BYTES = 128;

    /** One thing that the program did. */
    sealed interface Step {
        /** The handles for the references in its value, in their order. */
        default List<Held> mentions() {
            return List.of();
        }
    }

    record Call(
            Held target,
            Value message,
            List<Held> mentions,
            @Nullable Held result) implements Step {}

    record Resolve(Held resolver, Outcome outcome, List<Held> mentions) implements Step {}

    record Answer(long call, Outcome outcome, List<Held> mentions) implements Step {}

    record MakePromise(Held promise, Held resolver) implements Step {}

    record AwaitRoom(Held reference, Held promise) implements Step {}

    /** Makes one of the client's objects known to the kernel, under a label if it has one. */
    record Offer(Held object, @Nullable String label) implements Step {
        @Override
        public List<Held> mentions() {
            return List.of(object);
        }
    }

    /** An idempotency key, and the result that it stands for. */
    record Once(String key, Held result) {}

    final Caller caller;
    final @Nullable Trace trace;
    final List<Step> steps = new ArrayList<>(1);

    /** A heartbeat does, or a worker that is slowed with its client would be taken for dead. A report follows what its method sent. */
    final boolean overtakes;

    /** Of its values, if any has one. */
    @Nullable
    Orders orders;

    /** Whether too much was held back when it was submitted. */
    boolean mayBeExcess;

    /** Whether it has had to wait in the {@link Holdback}. The loop owns this and the next. */
    boolean isHeld;

    /** The number of its caller's next {@link Work.Barrier}. The loop owns this. */
    long barrier;

    /** Why it must not be sent. */
    Outcome.@Nullable Failure refusal;

    @Nullable
    Once once;

    /** What is known of its key, if the session has been asked. The loop owns this. */
    @Nullable
    KeyUse keyUse;

    /** Whether an earlier request with its key may still wait in the cluster for promises. The loop owns this. */
    boolean awaitsFirst;

    /** Whether it is keyed, and has left the {@link Holdback}. The loop owns this. */
    boolean hasPassed;

    /** What must wait until its block of calls has been sent or given up. */
    List<Runnable> afterBlock = List.of();

    Draft(Caller caller) {
        this.caller = caller;
        this.trace = caller.trace;
        this.overtakes = caller.isHeartbeat;
    }

    Draft add(Step step) {
        steps.add(step);
        return this;
    }

    Draft add(Step step, @Nullable Orders itsOrders) {
        if (orders == null) {
            orders = itsOrders;
        } else if (itsOrders != null) {
            orders.addAll(itsOrders);
        }
        return add(step);
    }

    void runAfterBlock(Runnable task) {
        afterBlock = afterBlock.isEmpty() ? new ArrayList<>() : afterBlock;
        afterBlock.add(task);
    }

    boolean hasCall() {
        for (Step step : steps) {
            if (step instanceof Call) {
                return true;
            }
        }
        return false;
    }

    boolean isAnswer() {
        return !steps.isEmpty() && steps.getFirst() instanceof Answer;
    }

    /** Whether it is known that its calls will be skipped. */
    boolean isRepeat() {
        return keyUse != null && keyUse != KeyUse.NONE;
    }

    /** A repeat runs nothing, so a call on its target need wait only if it could overtake the first request. */
    boolean letsPass(Held target) {
        if (!target.isUnsettled()) {
            return keyUse == KeyUse.SENT || keyUse == KeyUse.ANSWERED;
        }
        return keyUse == KeyUse.ANSWERED
                && once != null
                && steps.getLast() instanceof Call last
                && last.result == once.result
                && last.target == target;
    }

    /**
     * What a keyed block takes from outside, and waits for if it is an unsettled promise. The program's own count only as targets,
     * since it may decide them after the result, and not if the block itself uses or passes their resolver.
     */
    List<Held> awaitable() {
        if (once == null) {
            return List.of();
        }
        List<Held> used = new ArrayList<>();
        Set<Long> inBlock = new HashSet<>();
        for (Step step : steps) {
            if (step instanceof Call call) {
                used.add(call.target);
            } else if (step instanceof Resolve resolve && !resolve.resolver.isOfStage) {
                inBlock.add(resolve.resolver.name());
            }
            for (Held held : step.mentions()) {
                if (held.own != null) {
                    inBlock.add(held.name());
                } else {
                    used.add(held);
                }
            }
        }
        Lookup.awaitedBy(this).forEach(used::add);
        Held result = once.result;
        used.removeIf(held -> held == result || inBlock.contains(held.resolverName));
        return used;
    }

    /** Whether it calls or resolves something, and the program keeps no result that would show its refusal. */
    boolean isOneWay() {
        boolean sends = false;
        for (Step step : steps) {
            if (step instanceof Call call && call.result != null && !call.result.isUnkept()) {
                return false;
            }
            sends |= step instanceof Call || step instanceof Resolve;
        }
        return sends;
    }

    long sizeBytes() {
        return (long) STEP_BYTES * steps.size() + valueBytes();
    }

    long valueBytes() {
        long bytes = 0;
        for (Step step : steps) {
            bytes += switch (step) {
                case Call call -> call.message.sizeBytes();
                case Resolve resolve -> resolve.outcome.sizeBytes();
                case Answer answer -> answer.outcome.sizeBytes();
                case MakePromise _, AwaitRoom _, Offer _ -> 0;
            };
        }
        return bytes;
    }

    /** Fails the promises that it would have made. An earlier request with the same key may well have run. */
    void breakResults(Outcome.Failure failure) {
        for (Step step : steps) {
            if (step instanceof Call call && call.result != null) {
                call.result.settle(once == null ? failure : failure.asUnknown());
            } else if (step instanceof AwaitRoom room) {
                room.promise.settle(failure);
            } else if (step instanceof MakePromise(Held promise, Held resolver)) {
                promise.settle(failure);
                resolver.claim.givenUp = true;
            }
        }
    }
}
