package dev.vatline.client;

import dev.vatline.values.Values;
import dev.vatline.values.directory.HostDirectory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a keyed request back until the promises from outside its block have settled, so that its fingerprint is complete and its
 * calls go straight to their objects. Later work waits only if E-order puts it behind something that is held. The loop owns it.
 *
 * <p>Ann's {@code once} calls {@code account.pay(bob)}, and {@code bob} is unresolved. Her next call on the account waits, and so
 * does one that passes the account. A call on {@code bob} goes at once, since passing a reference orders nothing after it.
 */
final class Holdback {
    /** Something that work can be in line for. */
    private sealed interface Topic {}

    /** The sends on a reference, or the making of it. */
    private record Sends(long name) implements Topic {}

    /** Every use of a reference, which its release must follow. */
    private record Uses(long name) implements Topic {}

    /** The lookups of one name. Those of different names cannot tell their order. */
    private record Lookups(String name) implements Topic {}

    /** The requests with one key, of which the first must be the one that runs. */
    private record Attempts(String key) implements Topic {}

    /** The keyed requests that were sent for a call on one of the program's objects. */
    private record SentFor(UUID call) implements Topic {}

    private enum All implements Topic {
        LOOKUPS,
        REQUESTS
    }

    /** A piece of work that is held. */
    static final class Waiting {
        private final Work work;
        private final List<Topic> topics = new ArrayList<>();
        private final List<Waiting> followers = new ArrayList<>();

        /** How many promises and pieces of work it waits for. */
        private int missing;

        /** Whether it tells a caller the outcome, and has had to wait for that call's requests. */
        private boolean isAnswer;

        Waiting(Work work) {
            this.work = work;
        }
    }

    private static final Pattern CALL_ID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    private static final Logger LOG = LoggerFactory.getLogger(Holdback.class);
    private static final long LONG_WAIT_MILLIS = 60_000;

    private final Held host;
    private final WorkQueue intake;
    private final Consumer<Work> next;
    private final SequencedSet<Waiting> all = new LinkedHashSet<>();

    /** The ends of each topic's line. Once they have gone, so has all of it. */
    private final Map<Topic, Set<Waiting>> ends = new HashMap<>();

    private final Map<Held, List<Waiting>> awaited = new HashMap<>();

    /** Those of them that the program made. */
    private final Map<Long, Held> awaitedByResolver = new HashMap<>();

    private @Nullable Waiting oldest;
    private long warningDueMillis;

    /** @param next gets the work that may go on, in its order */
    Holdback(Held host, WorkQueue intake, Consumer<Work> next) {
        this.host = host;
        this.intake = intake;
        this.next = work -> {
            if (work instanceof Draft draft) {
                intake.passed(draft);
            }
            next.accept(work);
        };
    }

    void offer(Work work) {
        if (work instanceof Draft draft) {
            OwnPromise.noteDecisions(draft);
        }
        List<Held> promises = work instanceof Draft draft ? draft.awaitedPromises() : List.of();
        if (all.isEmpty() && promises.isEmpty()) {
            next.accept(work);
            return;
        }
        var waiting = new Waiting(work);
        all.add(waiting);
        waiting.missing = 1 + promises.size();
        for (Held promise : promises) {
            awaited.computeIfAbsent(promise, _ -> new ArrayList<>()).add(waiting);
            promise.onSettled = this::settled;
            if (promise.own != null) {
                awaitedByResolver.put(promise.resolverName, promise);
            }
        }
        switch (work) {
            case Draft draft -> {
                join(waiting, All.REQUESTS);
                if (draft.once != null) {
                    queue(waiting, new Attempts(draft.once.key()));
                }
                draft.steps.forEach(step -> place(waiting, step));
                if (draft.answers != null) {
                    followRequests(waiting, draft.answers, Set.of());
                    // If it is a promise, its decision need not follow these too.
                    ends.remove(new SentFor(draft.answers));
                }
                if (draft.once != null) {
                    joinCauses(waiting, draft.cause, draft.once.key());
                }
            }
            case Work.Release(Held released) -> {
                released.heldRelease = waiting;
                reach(List.of(released)).forEach(held -> queue(waiting, new Uses(held.name())));
            }
            case Work.Barrier _ -> queue(waiting, All.REQUESTS);
            case Work.Report report -> followRequests(waiting, report.call(), Set.of());
            case Work.Drop _, Work.Seen _ -> {}
        }
        if (waiting.missing > 1 && work instanceof Draft draft) {
            intake.held(draft);
            breakRings(waiting, draft);
        }
        countDown(List.of(waiting));
    }

    /** Refuses the requests that wait for a promise of the program's, if its decision waits behind them. */
    private void breakRings(Waiting decision, Draft draft) {
        for (Draft.Step step : draft.steps) {
            if (step instanceof Draft.Resolve resolve && resolve.resolver().own != null) {
                Held promise = awaitedByResolver.get(resolve.resolver().name());
                boolean isDecidedAgain = resolve.resolver().isOfStage && draft.once != null;
                if (promise != null && !isDecidedAgain && resolve.resolver().own.isDecidedOnlyHere()) {
                    refuseThoseAhead(decision, Objects.requireNonNull(awaited.get(promise)));
                }
            }
        }
    }

    private void refuseThoseAhead(Waiting decision, List<Waiting> waiters) {
        Set<Waiting> ahead = new HashSet<>(List.of(decision));
        for (Waiting earlier : all.reversed()) {
            if (earlier.followers.stream().anyMatch(ahead::contains)) {
                ahead.add(earlier);
            }
        }
        List<Waiting> ring = waiters.stream().filter(ahead::contains).toList();
        waiters.removeIf(ahead::contains);
        ring.forEach(waiting -> ((Draft) waiting.work).refusal = ClientFailures.WAITS_FOR_ITSELF);
        countDown(ring);
    }

    /** The client cannot tell a slow promise from one that only a later call would decide, so it can only say that it waits. */
    void warnOfLongWait(long nowMillis) {
        Waiting first = all.isEmpty() ? null : all.getFirst();
        if (first == oldest && nowMillis < warningDueMillis) {
            return;
        }
        if (first != null && first == oldest && first.work instanceof Draft draft && draft.once != null) {
            LOG.warn(
                    "The request with the key {} has waited for over a minute for {}, and is not saved. {} sends and waits"
                            + " are held back. If such a promise depends on one of them, they wait for ever.",
                    Values.quote(draft.once.key()),
                    draft.awaitedPromises().stream()
                            .map(Held::show)
                            .distinct()
                            .limit(5)
                            .toList(),
                    all.size());
        }
        oldest = first;
        warningDueMillis = nowMillis + LONG_WAIT_MILLIS;
    }

    boolean isEmpty() {
        return all.isEmpty();
    }

    /** Passes on all that is held, when the session ends. */
    void giveUp() {
        all.forEach(waiting -> next.accept(waiting.work));
        all.clear();
        ends.clear();
        awaited.clear();
        awaitedByResolver.clear();
    }

    /** A key that has a call's id in it shows the cause, on whichever thread it is sent. */
    private void joinCauses(Waiting waiting, @Nullable UUID cause, String key) {
        if (cause != null) {
            join(waiting, new SentFor(cause));
        }
        CALL_ID.matcher(key).results().forEach(id -> join(waiting, new SentFor(UUID.fromString(id.group()))));
    }

    private void followRequests(Waiting answer, UUID call, Set<Waiting> except) {
        for (Waiting request : ends.getOrDefault(new SentFor(call), Set.of())) {
            if (!except.contains(request)) {
                answer.isAnswer = true;
                follow(answer, request);
            }
        }
    }

    /** The decision of a promise that a method has returned tells the caller the outcome. */
    private void followLateRequests(Waiting decision, Held resolver) {
        List<UUID> calls = resolver.own == null ? List.of() : resolver.own.answeredCalls();
        if (!calls.isEmpty()) {
            Set<Waiting> dependents = waitingForDecision(resolver);
            calls.forEach(call -> followRequests(decision, call, dependents));
        }
    }

    private Set<Waiting> waitingForDecision(Held resolver) {
        Held promise = awaitedByResolver.get(resolver.name());
        Set<Waiting> found = new HashSet<>();
        var remaining = new ArrayDeque<>(awaited.getOrDefault(promise, List.of()));
        for (Waiting waiting = remaining.poll(); waiting != null; waiting = remaining.poll()) {
            if (found.add(waiting)) {
                remaining.addAll(waiting.followers);
            }
        }
        return found;
    }

    private void place(Waiting waiting, Draft.Step step) {
        for (Held held : reach(step.mentions())) {
            follow(waiting, new Sends(held.name()));
            use(waiting, held);
        }
        switch (step) {
            case Draft.Call call -> {
                if (call.target() == host) {
                    askDirectory(waiting, call);
                } else {
                    sendOn(waiting, call.target());
                }
                if (call.result() != null) {
                    sendOn(waiting, call.result());
                }
            }
            // A stage is decided again after a keyed block, which may be waiting for just that.
            case Draft.Resolve resolve when resolve.resolver().isOfStage -> use(waiting, resolve.resolver());
            case Draft.Resolve resolve -> {
                sendOn(waiting, resolve.resolver());
                followLateRequests(waiting, resolve.resolver());
            }
            case Draft.AwaitRoom(Held reference, Held promise) -> {
                sendOn(waiting, reference);
                sendOn(waiting, promise);
            }
            case Draft.Offer offer
            when offer.label() != null -> {
                // A label changes how an object counts in a fingerprint.
                queue(waiting, new Uses(offer.object().name()));
                sendOn(waiting, offer.object());
            }
            case Draft.Offer _, Draft.Answer _, Draft.MakePromise _ -> {}
        }
    }

    private void askDirectory(Waiting waiting, Draft.Call call) {
        String name = HostDirectory.nameLookedUpBy(call.message());
        if (name == null) {
            queue(waiting, All.LOOKUPS);
            queue(waiting, new Sends(host.name()));
        } else {
            follow(waiting, new Sends(host.name()));
            queue(waiting, new Lookups(name));
            join(waiting, All.LOOKUPS);
        }
    }

    private void sendOn(Waiting waiting, Held reference) {
        for (Held held : reach(List.of(reference))) {
            queue(waiting, new Sends(held.name()));
            use(waiting, held);
        }
    }

    private void use(Waiting waiting, Held held) {
        join(waiting, new Uses(held.name()));
        if (held.isUnsettled()) {
            held.onSettled = this::settled;
        }
    }

    /** Goes to the end of a line. */
    private void queue(Waiting waiting, Topic topic) {
        follow(waiting, topic);
        ends.remove(topic);
        join(waiting, topic);
    }

    /** Waits for a line, without making it longer. */
    private void follow(Waiting waiting, Topic topic) {
        for (Waiting earlier : ends.getOrDefault(topic, Set.of())) {
            follow(waiting, earlier);
        }
    }

    private void follow(Waiting waiting, Waiting earlier) {
        if (earlier != waiting) {
            earlier.followers.add(waiting);
            waiting.missing++;
        }
    }

    /** Becomes one more end of a line, without waiting for it. */
    private void join(Waiting waiting, Topic topic) {
        if (ends.computeIfAbsent(topic, _ -> new LinkedHashSet<>()).add(waiting)) {
            waiting.topics.add(topic);
        }
    }

    /** What is done with a promise's value follows what was done with the promise. */
    private void settled(Held promise) {
        List<Waiting> senders = List.copyOf(ends.getOrDefault(new Sends(promise.name()), Set.of()));
        List<Waiting> users = List.copyOf(ends.getOrDefault(new Uses(promise.name()), Set.of()));
        for (Held held : reach(promise.inside)) {
            senders.forEach(waiting -> join(waiting, new Sends(held.name())));
            users.forEach(waiting -> use(waiting, held));
        }
        awaitedByResolver.remove(promise.resolverName);
        countDown(Objects.requireNonNullElse(awaited.remove(promise), List.of()));
    }

    /** Answers go last, so that they follow the plain calls that only their own requests held back. */
    private void countDown(List<Waiting> waiters) {
        var remaining = new ArrayDeque<>(waiters);
        var answers = new ArrayDeque<Waiting>();
        while (!remaining.isEmpty() || !answers.isEmpty()) {
            boolean isAnswersTurn = remaining.isEmpty();
            Waiting waiting = isAnswersTurn ? answers.remove() : remaining.remove();
            if (isAnswersTurn || (--waiting.missing == 0 && !waiting.isAnswer)) {
                leave(waiting);
                remaining.addAll(waiting.followers);
            } else if (waiting.missing == 0) {
                answers.add(waiting);
            }
        }
    }

    private void leave(Waiting waiting) {
        all.remove(waiting);
        for (Topic topic : waiting.topics) {
            ends.computeIfPresent(topic, (_, line) -> line.remove(waiting) && line.isEmpty() ? null : line);
        }
        if (waiting.work instanceof Work.Release(Held released)) {
            if (released.heldRelease != waiting) {
                return;
            }
            released.heldRelease = null;
        }
        next.accept(waiting.work);
    }

    /** Some handles, and all that the settled promises among them lead to. */
    private static Set<Held> reach(List<Held> handles) {
        Set<Held> found = new LinkedHashSet<>();
        var remaining = new ArrayDeque<>(handles);
        for (Held held = remaining.poll(); held != null; held = remaining.poll()) {
            if (found.add(held)) {
                remaining.addAll(held.inside);
            }
        }
        return found;
    }
}
