package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import dev.vatline.base.Names;
import dev.vatline.client.Relay;
import dev.vatline.gateway.session.CallerMemory;
import dev.vatline.gateway.session.Unfolding;
import dev.vatline.platform.Loop;
import dev.vatline.values.NameHandle;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends JavaScript's calls into the cluster in E-order. Most go at once, also when their target is a promise. A call
 * waits here if it needs a value: an argument that is a promise, or a target that is a field of a result. Later calls
 * that use or pass the same reference then wait behind it, and all others go past.
 */
final class Dispatcher {
    /** Past this many waiting calls, or a part of the budget in bytes, no more calls are read. */
    private static final int MOST_WAITING = 1024;

    /** Something to do with a target and arguments, once they are known. */
    interface Action {
        void run(@Nullable Object target, @Nullable Object arguments);
    }

    private static final class Step {
        final Slot.@Nullable Path targetPath;
        final Expression arguments;
        final Action action;
        final Consumer<Failure> refusal;

        @Nullable
        Object target;

        @Nullable
        Object values;

        Set<NameHandle> passed = Set.of();

        /** The promises that its target is a field of, while that is not known. */
        List<NameHandle> holders = List.of();

        /** The promises and undecided slots that its target lacked, and that its arguments did. */
        Set<Object> targetNeeds = Set.of();

        Set<Object> valuesNeed = Set.of();

        @Nullable
        Slot result;

        /** The call on one of JavaScript's objects that it answers. */
        long answers = Names.NONE;

        boolean isInRing;
        boolean hasTarget;
        boolean hasValues;
        boolean awaitsTarget;
        boolean awaitsValues;

        Step(Slot.@Nullable Path targetPath, Expression arguments, Consumer<Failure> refusal, Action action) {
            this.targetPath = targetPath;
            this.arguments = arguments;
            this.action = action;
            this.refusal = refusal;
            hasTarget = targetPath == null;
        }
    }

    private final Relay relay;
    private final Loop loop;
    private final ConversationSlots slots;
    private final CallerMemory.Share share;
    private final Runnable changed;
    private final Consumer<Failure> broke;
    private final SequencedSet<Step> waiting = new LinkedHashSet<>();
    private final Map<Step, List<Runnable>> barriers = new LinkedHashMap<>();
    private final RingSearch rings;
    private long waitingBytes;
    private boolean isScheduled;
    private boolean stopsAtRefusal;
    private boolean hasStopped;

    /**
     * @param changed hears that waiting calls have gone
     * @param broke hears of a fault after which they never would
     */
    Dispatcher(
            Relay relay,
            Loop loop,
            ConversationSlots slots,
            CallerMemory.Share share,
            Runnable changed,
            Consumer<Failure> broke) {
        this.broke = broke;
        this.relay = relay;
        this.loop = loop;
        this.slots = slots;
        this.share = share;
        this.changed = changed;
        rings = new RingSearch(loop, this::breakRings);
    }

    /**
     * It takes over the uses of the slots that the arguments mention, which include the target's.
     *
     * @param refusal hears why the action did not run, or what it threw
     */
    void submit(
            Slot.@Nullable Path target, Expression arguments, Slot result, Consumer<Failure> refusal, Action action) {
        Step step = new Step(target, arguments, refusal, action);
        step.result = result;
        submit(step);
    }

    /** The same for the answer to a call on one of JavaScript's objects. */
    void answer(long call, Expression value, Consumer<Failure> refusal, Action action) {
        Step step = new Step(null, value, refusal, action);
        step.answers = call;
        submit(step);
    }

    private void submit(Step step) {
        if (waiting.isEmpty() && attempt(step, Set.of())) {
            return;
        }
        waiting.add(step);
        count(step.arguments.bytes());
        schedule();
        if (step.answers != Names.NONE) {
            rings.start();
        }
    }

    /** Runs a task once every call that has been submitted is sent. */
    void whenSent(Runnable task) {
        if (waiting.isEmpty()) {
            task.run();
        } else {
            barriers.computeIfAbsent(waiting.getLast(), _ -> new ArrayList<>()).add(task);
        }
    }

    /**
     * For when the other side has gone. That can itself fail a call's argument, and what has run must stay a prefix of the
     * calls on each reference.
     */
    void stopAtFirstRefusal() {
        stopsAtRefusal = true;
    }

    boolean isFull() {
        return waiting.size() >= MOST_WAITING || (waiting.size() > 1 && waitingBytes > share.limitBytes() / 4);
    }

    /** About what the waiting calls and their results take. */
    long heldBytes() {
        return waitingBytes + (long) waiting.size() * Slot.HANDLE_BYTES;
    }

    void refuseAll(Failure cause) {
        List<Step> steps = List.copyOf(waiting);
        waiting.clear();
        for (Step step : steps) {
            step.refusal.accept(cause);
            slots.letGo(step.arguments.mentioned());
        }
        schedule();
    }

    private void count(long bytes) {
        waitingBytes += bytes;
        share.addWaiting(bytes);
    }

    private void schedule() {
        if (!isScheduled) {
            isScheduled = true;
            loop.execute(this::scanOrBreak);
        }
    }

    private void scanOrBreak() {
        try {
            scan();
        } catch (RuntimeException fault) {
            broke.accept(Problems.unknown("ConnectionCut", "the gateway has a fault, which its node has logged"));
            throw fault;
        }
    }

    private void scan() {
        isScheduled = false;
        Set<NameHandle> blocked = new HashSet<>();
        List<Runnable> due = new ArrayList<>();
        Step lastKept = null;
        for (Step step : List.copyOf(waiting)) {
            if (attempt(step, blocked)) {
                waiting.remove(step);
                count(-step.arguments.bytes());
                List<Runnable> tasks = barriers.remove(step);
                if (tasks != null) {
                    (lastKept == null ? due : barriers.computeIfAbsent(lastKept, _ -> new ArrayList<>())).addAll(tasks);
                }
            } else {
                lastKept = step;
                block(step, blocked);
            }
        }
        if (waiting.isEmpty()) {
            barriers.values().forEach(due::addAll);
            barriers.clear();
        }
        due.forEach(Runnable::run);
        changed.run();
    }

    private void block(Step step, Set<NameHandle> blocked) {
        blocked.addAll(step.holders);
        NameHandle target = References.handleOf(step.target);
        if (target != null) {
            blocked.add(resolved(target));
        }
    }

    /** Refuses each call that holds back an answer that it needs. Returns whether any answer waits. */
    private boolean breakRings() {
        List<Step> steps = List.copyOf(waiting);
        List<Step> answers =
                steps.stream().filter(step -> step.answers != Names.NONE).toList();
        Map<Long, Step> deciders = new HashMap<>();
        for (Step answer : answers) {
            if (answer.hasValues) {
                relay.dependentsOf(answer.answers).forEach(promise -> deciders.put(promise, answer));
            }
        }
        if (!deciders.isEmpty()) {
            markRings(steps, deciders);
        }
        return !answers.isEmpty();
    }

    private void markRings(List<Step> steps, Map<Long, Step> deciders) {
        WaitGraph graph = new WaitGraph();
        Map<Step, WaitGraph.Node> nodes = new LinkedHashMap<>();
        steps.forEach(step -> nodes.put(step, enqueue(graph, step)));
        Function<Step, Stream<WaitGraph.Node>> neededAnswers =
                step -> Stream.concat(step.targetNeeds.stream(), step.valuesNeed.stream())
                        .filter(NameHandle.class::isInstance)
                        .flatMapToLong(promise -> relay.neededBy((NameHandle) promise))
                        .mapToObj(name -> nodes.get(deciders.get(name)))
                        .filter(Objects::nonNull);
        nodes.forEach((step, node) -> neededAnswers.apply(step).forEach(node::waitFor));
        graph.findRings();
        nodes.forEach((step, node) -> {
            step.isInRing |= neededAnswers.apply(step).anyMatch(node::isInRingWith);
            if (step.isInRing) {
                schedule();
            }
        });
    }

    /** Adds a step behind the earlier ones that hold it back. */
    private WaitGraph.Node enqueue(WaitGraph graph, Step step) {
        WaitGraph.Node node = graph.add();
        Stream.concat(step.targetNeeds.stream(), step.valuesNeed.stream())
                .filter(Slot.class::isInstance)
                .forEach(unsent -> graph.follow(node, unsent));
        var _ = isBehind(step, used -> {
            graph.follow(node, used);
            return false;
        });
        Set<NameHandle> blocked = new HashSet<>();
        block(step, blocked);
        blocked.forEach(handle -> graph.hold(node, handle));
        if (step.result != null) {
            graph.hold(node, step.result);
        }
        return node;
    }

    /** Returns whether the step is over. */
    private boolean attempt(Step step, Set<NameHandle> blocked) {
        boolean[] isOver = {false};
        Unfolding.run(() -> isOver[0] = attemptWithRoom(step, blocked));
        return isOver[0];
    }

    private boolean attemptWithRoom(Step step, Set<NameHandle> blocked) {
        try {
            if (hasStopped && step.targetPath != null) {
                throw Problems.notRun("SessionEnded", "the JavaScript session has ended");
            }
            if (step.isInRing) {
                throw Problems.waitsForItself();
            }
            evaluate(step);
            if (!step.hasTarget || !step.hasValues || (!blocked.isEmpty() && isBehind(step, blocked::contains))) {
                // The values of many waiting calls can each unfold from one large slot.
                step.values = null;
                return false;
            }
            step.action.run(step.target, step.values == null ? valuesOf(step.arguments) : step.values);
        } catch (RuntimeException failure) {
            hasStopped |= stopsAtRefusal && step.targetPath != null;
            step.refusal.accept(Problems.notShown(failure));
        }
        slots.letGo(step.arguments.mentioned());
        return true;
    }

    /** A target is looked for in every scan: a later call must never find it before an earlier one has. */
    private void evaluate(Step step) {
        NameHandle found = References.handleOf(step.target);
        if (found != null && Names.isPromise(found.name()) && relay.peek(found) instanceof Outcome.Data) {
            // Its slot drops the handle of a plain result.
            step.target = null;
        }
        if (!step.hasTarget) {
            var evaluation = new Evaluation(relay, true);
            step.target = evaluation.target(Objects.requireNonNull(step.targetPath));
            step.hasTarget = evaluation.isComplete();
            step.holders = evaluation.awaitedPromises();
            step.targetNeeds = evaluation.awaited();
            if (!step.hasTarget && !step.awaitsTarget) {
                step.awaitsTarget = true;
                evaluation.whenWorthRepeating(() -> {
                    step.awaitsTarget = false;
                    schedule();
                });
            }
        }
        if (!step.hasValues && step.arguments.value() instanceof List<?> plain && !step.arguments.hasPaths()) {
            step.values = plain;
            step.hasValues = true;
        } else if (!step.hasValues && !step.awaitsValues) {
            var evaluation = new Evaluation(relay, true);
            step.values = evaluation.whole(step.arguments.value());
            step.hasValues = evaluation.isComplete();
            step.awaitsValues = !step.hasValues;
            step.passed = evaluation.references();
            step.valuesNeed = evaluation.awaited();
            evaluation.whenWorthRepeating(() -> {
                step.awaitsValues = false;
                schedule();
            });
        }
    }

    private @Nullable Object valuesOf(Expression arguments) {
        return arguments.hasPaths() ? new Evaluation(relay, true).whole(arguments.value()) : arguments.value();
    }

    private boolean isBehind(Step step, Predicate<NameHandle> blocked) {
        NameHandle target = References.handleOf(step.target);
        return (target != null && blocked.test(resolved(target))) || leadsTo(step.passed, blocked);
    }

    /** To pass a settled promise is to pass every reference in its value. */
    private boolean leadsTo(Set<NameHandle> passed, Predicate<NameHandle> blocked) {
        Scope scope = relay.scope();
        Set<NameHandle> seen = new HashSet<>(passed);
        Queue<NameHandle> next = new ArrayDeque<>(passed);
        while (!next.isEmpty()) {
            NameHandle handle = resolved(next.remove());
            if (blocked.test(handle)) {
                return true;
            }
            if (scope.outcome(handle) instanceof Outcome.Data(Value value)) {
                Arrays.stream(value.references())
                        .mapToObj(scope::handle)
                        .filter(seen::add)
                        .forEach(next::add);
            }
        }
        return false;
    }

    /** JavaScript may know a promise and its object under two ids. */
    private NameHandle resolved(NameHandle handle) {
        Scope scope = relay.scope();
        return scope.outcome(handle) instanceof Outcome.Reference(long name) ? scope.handle(name) : handle;
    }
}
