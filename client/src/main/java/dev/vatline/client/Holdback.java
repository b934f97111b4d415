package dev.vatline.client;

import dev.vatline.values.Values;
import dev.vatline.values.directory.HostDirectory;
import dev.vatline.wire.session.KeyUse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a keyed request back until the promises from outside its block have settled, so that its fingerprint is complete and its
 * calls go straight to their objects. Later work waits only if E-order puts it behind something that is held. The loop owns it.
 *
 * <p>Ann's {@code once} calls {@code account.pay(bob)}, and {@code bob} is unresolved. Her next call on the account waits, and so
 * does one that passes the account. A call on {@code bob} goes at once, since passing a reference orders nothing after it.
 *
 * <p>An answer follows all the requests before it, whoever sent them. Their promises may need that answer, so it does not wait for
 * those: the session is asked about the keys, and each first request is sent early. A repeat stays, since a crash loses nothing of it.
 * The same goes for a decision that {@linkplain Answers may complete an answer}.
 */
final class Holdback {
    /** Something that work can be in line for. */
    private sealed interface Topic {}

    /** The sends on a reference, or the making of it. */
    private record Sends(long name) implements Topic {}

    /** Every use of a reference, which its release must follow. */
    private record Uses(long name) implements Topic {}

    /** The decisions of a promise that the program made. A crash would break it for a call that had passed them. */
    private record Decisions(long resolver) implements Topic {}

    /** The lookups of one name. Those of different names cannot tell their order. */
    private record Lookups(String name) implements Topic {}

    /** The requests with one key, of which the first must be the one that runs. */
    private record Attempts(String key) implements Topic {}

    private enum All implements Topic {
        LOOKUPS,
        REQUESTS,

        /** The requests that a crash would lose. */
        UNSAVED_SENDS,

        /** Has only the latest {@link Work.AfterSends}. */
        ANSWERS
    }

    /**
     * When a piece of work came.
     *
     * @param answer the number of the first {@linkplain Answers answer that it may complete}
     */
    private record Arrival(long number, long millis, long answer) {
        boolean mayCompleteAnswer() {
            return answer < number;
        }

        boolean isLongAgo(long nowMillis) {
            return nowMillis - millis >= LONG_WAIT_MILLIS;
        }
    }

    /** A piece of work that is held. */
    static final class Waiting {
        private final Work work;
        private final Arrival arrival;
        private final List<Held> promises;
        private final List<Topic> topics = new ArrayList<>();
        private final List<Waiting> followers = new ArrayList<>();

        /** How many promises and pieces of work it waits for. */
        private int missing;

        private Waiting(Work work, Arrival arrival, List<Held> promises) {
            this.arrival = arrival;
            this.work = work;
            this.promises = promises;
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Holdback.class);
    private static final long LONG_WAIT_MILLIS = 60_000;
    private static final long ASK_AGAIN_MILLIS = 1000;

    private final Held host;
    private final WorkQueue intake;
    private final Consumer<Work> next;
    private final SequencedSet<Waiting> all = new LinkedHashSet<>();

    /** The ends of each topic's line. Once they have gone, so has all of it. */
    private final Map<Topic, Set<Waiting>> ends = new HashMap<>();

    private final Map<Held, List<Waiting>> awaited = new HashMap<>();

    /** Those of them that the program made. */
    private final Map<Long, Held> awaitedByResolver = new HashMap<>();

    /** The requests that wait for promises, and whose keys the session has not been asked about. */
    private final SequencedMap<Draft, Arrival> unasked = new LinkedHashMap<>();

    /** Each {@link Work.AfterSends} that is held, and each decision that may complete an answer. */
    private final SequencedSet<Waiting> answers = new LinkedHashSet<>();

    /** What such a decision may have to follow, by its number. */
    private final NavigableMap<Long, Waiting> sends = new TreeMap<>();

    /** The repeats that came while an attempt with their key was held. That may yet be sent early. */
    private final Set<Draft> behindOwnAttempt = new HashSet<>();

    /** The repeats whose first requests were last found waiting. */
    private final List<Draft> toAskAgain = new ArrayList<>();

    /** What has held up an answer for a minute, behind a repeat whose promises may need that answer. */
    private final Set<Draft> passedByAnswers = new HashSet<>();

    private long askAgainMillis;

    private final EarlyKeys earlyKeys;
    private final Answers given = new Answers();
    private long arrivals;
    private long nextWarningMillis = Long.MIN_VALUE;
    private boolean mustRearrange;

    /** Before version 5 a session cannot finish a fingerprint, so an answer passes what is held. */
    boolean maySendEarly;

    /** @param next gets the work that may go on, in its order */
    Holdback(Held host, WorkQueue intake, EarlyKeys earlyKeys, Consumer<Work> next) {
        this.earlyKeys = earlyKeys;
        this.host = host;
        this.intake = intake;
        this.next = work -> {
            if (work instanceof Draft draft) {
                intake.passed(draft);
            }
            next.accept(work);
        };
    }

    void offer(Work work, long nowMillis) {
        if (work instanceof Draft draft && draft.isAnswer()) {
            offer(new Work.AfterSends(() -> {}, draft.steps.getFirst().mentions()), nowMillis);
        }
        RefusedRequests.number(work);
        long answer = given.note(work);
        var arrival = new Arrival(++arrivals, nowMillis, maySendEarly ? answer : Answers.NEVER);
        if (work instanceof Work.AfterSends || answer != Answers.NEVER) {
            given.given(arrival.number);
            askAboutKeys();
        }
        List<Held> promises = List.of();
        if (work instanceof Draft draft) {
            OwnPromise.noteDecisions(draft);
            promises = unsettled(draft.awaitable());
            if (draft.once != null && ends.containsKey(new Attempts(draft.once.key()))) {
                draft.keyUse = KeyUse.OPEN;
                behindOwnAttempt.add(draft);
            } else if (draft.once != null && earlyKeys.mayHave(draft.once.key())) {
                askAboutFirst(draft);
            } else if (!promises.isEmpty()) {
                unasked.put(draft, arrival);
            }
        }
        arrange(work, arrival, promises);
    }

    private static List<Held> unsettled(List<Held> handles) {
        return handles.isEmpty()
                ? handles
                : handles.stream().filter(Held::isUnsettled).toList();
    }

    private void askAboutKeys() {
        if (maySendEarly) {
            unasked.keySet().forEach(request -> next.accept(new Work.AskKey(request)));
            unasked.clear();
        }
    }

    private void askAboutFirst(Draft repeat) {
        repeat.awaitsFirst = true;
        next.accept(new Work.AskKey(repeat));
    }

    void keyFound(Draft request, KeyUse use, long nowMillis) {
        boolean isOpen = use == KeyUse.OPEN;
        mustRearrange |= use != request.keyUse || isOpen != request.awaitsFirst;
        request.keyUse = use;
        request.awaitsFirst = isOpen;
        if (request.hasPassed) {
            return;
        }
        if (use == KeyUse.NONE) {
            earlyKeys.add(Objects.requireNonNull(request.once).key(), outsideTargets(request));
        } else if (isOpen) {
            askAgainMillis = toAskAgain.isEmpty() ? nowMillis + ASK_AGAIN_MILLIS : askAgainMillis;
            toAskAgain.add(request);
        }
    }

    /** Lines all the work up again, in its order, by what is now known of its keys. */
    void rearrangeIfDue() {
        if (!mustRearrange) {
            return;
        }
        mustRearrange = false;
        for (Waiting waiting : takeAll()) {
            switch (waiting.work) {
                case Draft draft
                when draft.keyUse == KeyUse.NONE || draft.refusal != null -> arrange(draft, waiting.arrival, List.of());
                case Work.Release(Held released) when released.heldRelease != waiting -> {}
                default -> arrange(waiting.work, waiting.arrival, unsettled(waiting.promises));
            }
        }
    }

    private void arrange(Work work, Arrival arrival, List<Held> promises) {
        if (all.isEmpty() && promises.isEmpty() && !staysForFirst(work)) {
            passOn(work);
            return;
        }
        var waiting = new Waiting(work, arrival, promises);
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
                draft.steps.forEach(step -> place(waiting, draft, step));
                if (draft.isAnswer()) {
                    follow(waiting, All.ANSWERS);
                }
                if (!draft.isRepeat()
                        && !draft.isAnswer()
                        && !passedByAnswers.contains(draft)
                        && !draft.steps.stream().allMatch(Draft.AwaitRoom.class::isInstance)) {
                    join(waiting, All.UNSAVED_SENDS);
                    // A decision that waits only for an answer's sake lets others pass, which those sends may need.
                    if (waiting.missing > 1 || draft.hasCall()) {
                        sends.put(arrival.number, waiting);
                    }
                }
                if (arrival.mayCompleteAnswer()) {
                    answers.add(waiting);
                }
            }
            case Work.Release(Held released) -> {
                released.heldRelease = waiting;
                reach(List.of(released)).forEach(held -> queue(waiting, new Uses(held.name())));
            }
            case Work.Barrier _ -> queue(waiting, All.REQUESTS);
            case Work.AfterSends _
            when maySendEarly -> {
                queue(waiting, All.UNSAVED_SENDS);
                queue(waiting, All.ANSWERS);
                answers.add(waiting);
            }
            case Work.Drop _, Work.Seen _, Work.AfterSends _, Work.AskKey _, Work.FinishKey _ -> {}
        }
        if (work instanceof Draft draft && (waiting.missing > 1 || draft.awaitsFirst)) {
            intake.held(draft);
            breakRings(waiting, draft);
        }
        countDown(List.of(waiting));
    }

    /** Refuses the requests that wait for a promise of the program's, if its decision waits behind them and they cannot be sent early. */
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
        Set<Waiting> ring = ahead(List.of(decision));
        ring.retainAll(new HashSet<>(waiters));
        if (maySendEarly && ring.removeIf(waiting -> !((Draft) waiting.work).isRepeat())) {
            askAboutKeys();
        }
        ring.removeIf(waiting -> standsForFirst((Draft) waiting.work));
        List<Waiting> refused = waiters.stream().filter(ring::contains).toList();
        waiters.removeIf(ring::contains);
        refused.forEach(waiting -> ((Draft) waiting.work).refusal = ClientFailures.WAITS_FOR_ITSELF);
        countDown(refused);
    }

    /** Whether a repeat is all that keeps later calls behind its key's first request. */
    private boolean standsForFirst(Draft repeat) {
        String key = Objects.requireNonNull(repeat.once).key();
        return (repeat.awaitsFirst || (behindOwnAttempt.contains(repeat) && earlyKeys.mayHave(key)))
                && !earlyKeys.targetsOf(key).containsAll(outsideTargets(repeat));
    }

    private static Set<Held> outsideTargets(Draft request) {
        Set<Held> targets = new HashSet<>();
        for (Draft.Step step : request.steps.reversed()) {
            if (step instanceof Draft.Call call) {
                targets.remove(call.result());
                targets.add(call.target());
            }
        }
        return targets;
    }

    /** Some work, and all that it waits behind. */
    private Set<Waiting> ahead(Collection<Waiting> last) {
        Set<Waiting> ahead = new HashSet<>(last);
        for (Waiting earlier : all.reversed()) {
            if (earlier.followers.stream().anyMatch(ahead::contains)) {
                ahead.add(earlier);
            }
        }
        return ahead;
    }

    /**
     * The client cannot tell a slow promise from one that only held work would decide. So after a minute first requests are sent
     * early, and an answer passes what waits behind a repeat. Returns whether there may be work to pass on.
     */
    boolean endLongWaits(long nowMillis) {
        if (!all.isEmpty() && all.getFirst().arrival.isLongAgo(nowMillis) && nowMillis >= nextWarningMillis) {
            nextWarningMillis = nowMillis + LONG_WAIT_MILLIS;
            warn(all.getFirst());
        }
        boolean mustAsk = maySendEarly
                && !unasked.isEmpty()
                && unasked.firstEntry().getValue().isLongAgo(nowMillis);
        if (mustAsk) {
            askAboutKeys();
        }
        if (!toAskAgain.isEmpty() && nowMillis >= askAgainMillis) {
            toAskAgain.forEach(this::askAboutFirst);
            toAskAgain.clear();
            mustAsk = true;
        }
        if (!answers.isEmpty() && answers.getFirst().arrival.isLongAgo(nowMillis)) {
            letOldAnswersPassRepeats(nowMillis);
        }
        return mustAsk || mustRearrange;
    }

    private void letOldAnswersPassRepeats(long nowMillis) {
        List<Waiting> overdue = new ArrayList<>();
        long firstAnswer = Answers.NEVER;
        for (Waiting waiting : all.reversed()) {
            Arrival arrival = waiting.arrival;
            if (arrival.isLongAgo(nowMillis) && answers.contains(waiting)) {
                overdue.add(waiting);
                firstAnswer = Math.min(firstAnswer, arrival.answer);
            } else if (arrival.number > firstAnswer && sends.containsKey(arrival.number)) {
                overdue.add(waiting);
            }
        }
        Set<Waiting> ahead = ahead(overdue);
        Set<Waiting> behindRepeats = new HashSet<>();
        for (Waiting waiting : all) {
            if (waiting.work instanceof Draft draft
                    && ahead.contains(waiting)
                    && (draft.isRepeat() || behindRepeats.contains(waiting))) {
                behindRepeats.addAll(waiting.followers);
                mustRearrange |= passedByAnswers.add(draft);
            }
        }
    }

    private void warn(Waiting first) {
        if (first.work instanceof Draft draft && draft.once != null && (draft.isRepeat() || !maySendEarly)) {
            LOG.warn(
                    "The request with the key {} has waited for over a minute for {}, and is not sent. {} sends and waits"
                            + " are held back. If such a promise depends on one of them, they wait for ever.",
                    Values.quote(draft.once.key()),
                    draft.awaitsFirst
                            ? "the promises of that key's first request"
                            : unsettled(first.promises).stream()
                                    .map(Held::show)
                                    .distinct()
                                    .limit(5)
                                    .toList(),
                    all.size());
        }
    }

    boolean isEmpty() {
        return all.isEmpty();
    }

    /** Passes on all that is held, when the session ends. */
    void giveUp() {
        takeAll().forEach(waiting -> next.accept(waiting.work));
        unasked.clear();
    }

    private List<Waiting> takeAll() {
        List<Waiting> taken = List.copyOf(all);
        all.clear();
        answers.clear();
        sends.clear();
        ends.clear();
        awaited.clear();
        awaitedByResolver.clear();
        return taken;
    }

    private void mention(Waiting waiting, List<Held> references) {
        for (Held held : reach(references)) {
            follow(waiting, new Sends(held.name()));
            // A key would keep the broken outcome. A plain call passes, since what the decision waits for may need it.
            if (waiting.work instanceof Draft draft && draft.once != null) {
                follow(waiting, new Decisions(held.resolverName));
            }
            use(waiting, held);
        }
    }

    private void place(Waiting waiting, Draft draft, Draft.Step step) {
        mention(waiting, step.mentions());
        // A keyed block's decision may be skipped, and the block may be waiting for a call that uses the promise.
        if (step instanceof Draft.Resolve resolve && draft.once == null) {
            join(waiting, new Decisions(resolve.resolver().name()));
        }
        switch (step) {
            case Draft.Call call -> {
                if (draft.letsPass(call.target()) || wasCalledEarly(draft, call.target())) {
                    mention(waiting, List.of(call.target()));
                } else if (call.target() == host) {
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
            case Draft.Resolve resolve -> sendOn(waiting, resolve.resolver());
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

    /** Later calls on a handle that the first request itself has called follow that anyway. */
    private boolean wasCalledEarly(Draft draft, Held target) {
        return draft.once != null
                && draft.isRepeat()
                && earlyKeys.targetsOf(draft.once.key()).contains(target);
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
            follow(waiting, new Decisions(held.resolverName));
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

    private void countDown(List<Waiting> waiters) {
        var remaining = new ArrayDeque<>(waiters);
        for (Waiting waiting = remaining.poll(); waiting != null; waiting = remaining.poll()) {
            if (--waiting.missing == 0 && !followLastSend(waiting) && !staysForFirst(waiting.work)) {
                leave(waiting);
                remaining.addAll(waiting.followers);
            }
        }
    }

    /** Whether work that is otherwise free must wait for its key's first request. The session's word then has it lined up again. */
    private boolean staysForFirst(Work work) {
        if (!(work instanceof Draft draft) || draft.once == null || draft.refusal != null) {
            return false;
        }
        if (behindOwnAttempt.remove(draft) && earlyKeys.mayHave(draft.once.key())) {
            askAboutFirst(draft);
        }
        return draft.awaitsFirst;
    }

    /** Has a decision wait for the last send that is held since its answer. Returns whether there is one. */
    private boolean followLastSend(Waiting waiting) {
        var last = sends.lowerEntry(waiting.arrival.number);
        if (last == null || last.getKey() <= waiting.arrival.answer) {
            return false;
        }
        follow(waiting, last.getValue());
        return true;
    }

    private void leave(Waiting waiting) {
        sends.remove(waiting.arrival.number);
        all.remove(waiting);
        answers.remove(waiting);
        for (Topic topic : waiting.topics) {
            ends.computeIfPresent(topic, (_, line) -> line.remove(waiting) && line.isEmpty() ? null : line);
        }
        if (!(waiting.work instanceof Work.Release(Held released)) || released.heldRelease == waiting) {
            passOn(waiting.work);
        }
    }

    private void passOn(Work work) {
        if (!passedByAnswers.isEmpty() && work instanceof Draft passed) {
            passedByAnswers.remove(passed);
        }
        if (work instanceof Work.Release(Held released)) {
            released.heldRelease = null;
        } else if (work instanceof Draft draft && draft.once != null) {
            draft.hasPassed = true;
            unasked.remove(draft);
            behindOwnAttempt.remove(draft);
        }
        next.accept(work);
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
