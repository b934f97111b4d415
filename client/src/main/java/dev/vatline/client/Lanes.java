package dev.vatline.client;

import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.values.References;
import dev.vatline.values.Values;
import dev.vatline.values.service.LaneName;
import dev.vatline.wire.Outcome;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends all of a client's calls in one lane on one reference, so that E-order covers them.
 *
 * <p>Each result of {@code service} is still a handle of its own. So one holder's release leaves the others whole, and a keyed
 * block has the same fingerprint whatever its process asked before. The lane's reference takes the handle's place only when a
 * request is bound.
 */
final class Lanes {
    private static final class Known extends WeakReference<Lane> {
        final LaneName name;

        Known(Lane lane, ReferenceQueue<Lane> collected) {
            super(lane, collected);
            name = lane.name;
        }
    }

    private final ClientScope scope;
    private final Map<LaneName, Known> known = new HashMap<>();
    private final ReferenceQueue<Lane> collected = new ReferenceQueue<>();

    /** Until a broken lane is renewed, the results of {@code service} call a failed promise, whatever the program has let go. */
    private final Map<LaneName, Lane> broken = new HashMap<>();

    /** Lanes that broke alike share that promise, since a session can hold only so many. */
    private final Map<Outcome, Lane> refusals = new HashMap<>();

    Lanes(ClientScope scope) {
        this.scope = scope;
    }

    /** Never blocks. It asks the {@code question} if the client has no reference for the lane, or {@code renews} it. */
    synchronized Share join(LaneName name, boolean renews, Supplier<? extends Remote> question) {
        for (Reference<? extends Lane> gone = collected.poll(); gone != null; gone = collected.poll()) {
            known.remove(((Known) gone).name, gone);
        }
        if (renews) {
            broken.remove(name);
        }
        Lane lane = renews ? null : broken.getOrDefault(name, find(name));
        if (lane == null || LaneName.foundNothing(lane.reference.outcome())) {
            // A promise that is resolved to a handle settles to this one's object, so a fingerprint must know that too.
            Lookup lookup = new Lookup(name.service(), name.lane(), null);
            lane = new Lane(
                    name,
                    sendQuietly(
                            () -> scope.own(Objects.requireNonNull(References.handleOf(lookup.ask(question, scope))))));
            known.put(name, new Known(lane, collected));
        }
        lane.holders++;
        return new Share(lane);
    }

    private @Nullable Lane find(LaneName name) {
        Known found = known.get(name);
        return found == null ? null : found.get();
    }

    /** As a request of its own, outside any block, whose failure is nobody's loss. */
    private Held sendQuietly(Supplier<Held> call) {
        Caller own = new Caller();
        own.isLoop = true;
        own.isQuiet = true;
        var result = new AtomicReference<Held>();
        scope.runAs(own, () -> result.set(call.get()));
        return Objects.requireNonNull(result.get());
    }

    /** What one result of {@code service}, and the object that it settles to, has of a lane. */
    static final class Share {
        private final Lane lane;
        private final AtomicBoolean isGivenUp = new AtomicBoolean();

        private Share(Lane lane) {
            this.lane = lane;
        }

        /** What a request that is being bound must name in the place of a handle. */
        Held standIn(Held handle) {
            return lane.reference.isBound() ? lane.reference : handle;
        }

        /** On the loop, as a call is bound. */
        void noteCall(int version) {
            if (version >= Versions.V6 && lane.reference.isBound()) {
                lane.noteCall();
            }
        }

        /** Only after every request that uses it has been bound. */
        void giveUp() {
            if (isGivenUp.compareAndSet(false, true)) {
                lane.leave();
            }
        }
    }

    /** It lasts while the program holds one of its handles, or a flush is under way. */
    final class Lane {
        private final LaneName name;
        private final Held reference;
        private int holders;

        private boolean isFlushing;
        private boolean hasUnflushedCalls;

        private Lane(LaneName name, Held reference) {
            this.name = name;
            this.reference = reference;
            // A client with no collector keeps the reference, and must not forget the lane by chance.
            reference.lane = this;
        }

        private void noteCall() {
            synchronized (Lanes.this) {
                hasUnflushedCalls = true;
                advance();
            }
        }

        private void leave() {
            synchronized (Lanes.this) {
                holders--;
                advance();
            }
        }

        private void advance() {
            if (isFlushing) {
                return;
            } else if (hasUnflushedCalls) {
                flush();
            } else if (holders == 0) {
                if (equals(find(name))) {
                    known.remove(name);
                }
                scope.intake.submit(new Work.Release(reference));
            }
        }

        private void flush() {
            isFlushing = true;
            hasUnflushedCalls = false;
            Held answer = sendQuietly(
                    () -> scope.own(scope.call(reference, Values.message(LaneName.FLUSH, List.of(), scope))));
            var _ = answer.whenSettled().thenRun(() -> {
                synchronized (Lanes.this) {
                    review(answer);
                    isFlushing = false;
                    advance();
                }
            });
        }

        private void review(Held flush) {
            Outcome.Failure why = LaneName.breakShownBy(flush.outcome(), reference.outcome());
            if (why != null && equals(find(name))) {
                known.remove(name);
                Lane refusal = refusals.computeIfAbsent(why, _ -> new Lane(name, flush));
                broken.put(name, refusal);
                if (refusal.reference.equals(flush)) {
                    refusal.holders++;
                    return;
                }
            }
            scope.intake.submit(new Work.Release(flush));
        }
    }
}
