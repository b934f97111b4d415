package dev.vatline.client;

import dev.vatline.values.directory.HostDirectory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Pattern;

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

    /** The requests that were sent for a call on one of the program's objects. */
    private record SentFor(UUID call) implements Topic {}

    /** The requests that a thread sent for no known call. */
    private record SentBy(Caller thread) implements Topic {}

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

        Waiting(Work work) {
            this.work = work;
        }
    }

    private static final Pattern CALL_ID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    private final Held host;
    private final Consumer<Work> next;
    private final Set<Waiting> all = new LinkedHashSet<>();

    /** The ends of each topic's line. Once they have gone, so has all of it. */
    private final Map<Topic, Set<Waiting>> ends = new HashMap<>();

    private final Map<Held, List<Waiting>> awaited = new HashMap<>();

    /** @param next gets the work that may go on, in its order */
    Holdback(Held host, Consumer<Work> next) {
        this.host = host;
        this.next = next;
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
        }
        switch (work) {
            case Draft draft -> {
                join(waiting, All.REQUESTS);
                if (draft.once != null) {
                    queue(waiting, new Attempts(draft.once.key()));
                }
                draft.steps.forEach(step -> place(waiting, step));
                if (draft.answers != null) {
                    followRequests(waiting, draft.answers);
                }
                if (draft.answers == null || draft.hasCall()) {
                    joinCauses(waiting, draft);
                }
            }
            case Work.Release(Held released) -> {
                released.heldRelease = waiting;
                reach(List.of(released)).forEach(held -> queue(waiting, new Uses(held.name())));
            }
            case Work.Barrier _ -> queue(waiting, All.REQUESTS);
            case Work.Report report -> followRequests(waiting, report.handling());
            case Work.Drop _, Work.Seen _ -> {}
        }
        countDown(List.of(waiting));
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
    }

    /** A key that has a call's id in it shows the cause, on whichever thread it is sent. */
    private void joinCauses(Waiting waiting, Draft draft) {
        join(waiting, draft.cause == null ? new SentBy(draft.caller) : new SentFor(draft.cause));
        if (draft.once != null) {
            CALL_ID.matcher(draft.once.key())
                    .results()
                    .forEach(id -> join(waiting, new SentFor(UUID.fromString(id.group()))));
        }
    }

    private void followRequests(Waiting answer, Handling handling) {
        follow(answer, new SentFor(handling.call()));
        Handling.Decision decision = handling.decision();
        if (decision == null) {
            return;
        }
        Topic sent = decision.cause() == null ? new SentBy(decision.thread()) : new SentFor(decision.cause());
        for (Waiting earlier : ends.getOrDefault(sent, Set.of())) {
            if (earlier.work instanceof Draft draft
                    && draft.number >= handling.draftsBefore()
                    && draft.number < decision.draftsBefore()) {
                follow(answer, earlier);
            }
        }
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
        countDown(Objects.requireNonNullElse(awaited.remove(promise), List.of()));
    }

    private void countDown(List<Waiting> waiters) {
        var remaining = new ArrayDeque<>(waiters);
        for (Waiting waiting = remaining.poll(); waiting != null; waiting = remaining.poll()) {
            if (--waiting.missing == 0) {
                leave(waiting);
                remaining.addAll(waiting.followers);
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
