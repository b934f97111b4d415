package dev.vatline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.api.Remote;
import dev.vatline.values.References;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.session.Fingerprint;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the directory was asked for a reference. A service gives a new object each time, so a fingerprint knows a lane by its names.
 * Nothing marks a service in the answer, but a second one tells: only a vat gives the same object again.
 */
final class Lookup {
    final Lanes.@Nullable Share share;
    private final String name;
    private final String lane;
    private volatile @Nullable Outcome first;
    private volatile @Nullable Held second;

    Lookup(String name, String lane, Lanes.@Nullable Share share) {
        this.share = share;
        this.name = name;
        this.lane = lane;
    }

    /** What must settle to show what the lookups among some settled handles, or inside them, have found. */
    static List<Held> awaitedBy(List<Held> handles) {
        return handles.stream()
                .flatMap(held -> Stream.concat(Stream.of(held), held.inside.stream()))
                .flatMap(held -> Stream.ofNullable(held.lookup)
                        .flatMap(lookup -> Stream.concat(Stream.of(held), lookup.awaited())))
                .toList();
    }

    /**
     * Both questions go at once, since the directory may be out of reach by the time of a keyed request. The program's own goes
     * last, so that nothing is left to wait for once it has a vat. A result that stays in its block needs only one.
     */
    <R extends Remote> R ask(Supplier<R> question, ClientScope scope) {
        Draft block = scope.caller().block;
        if (block == null) {
            askAgain(question, scope);
        }
        R reference = question.get();
        Held answer = held(reference, scope);
        answer.answers(this);
        if (block != null) {
            block.runAfterBlock(() -> {
                if (!answer.isUnkept() && !ClientFailures.BLOCK_THREW.equals(answer.outcome())) {
                    askAgain(question, scope);
                } else if (share != null) {
                    scope.intake.submit(new Work.Release(answer));
                }
            });
        }
        return reference;
    }

    /** The program can also use the object that the result has settled to. */
    void noteOutcome(@Nullable Outcome outcome, List<Held> inside) {
        if (outcome instanceof Outcome.Reference found) {
            first = found;
            Held object = inside.getFirst();
            if (object.lookup == null) {
                object.lookup = this;
            }
        }
    }

    private void askAgain(Supplier<? extends Remote> question, ClientScope scope) {
        Held again = held(question.get(), scope);
        second = again;
        var _ = again.whenSettled().thenRun(() -> {
            var _ = scope.outcome(again);
            scope.intake.submit(new Work.Release(again));
        });
    }

    /** What must settle before {@link #isLane} can tell. */
    Stream<Held> awaited() {
        return Stream.ofNullable(second);
    }

    boolean isLane() {
        return awaited().anyMatch(again -> again.outcome() instanceof Outcome.Reference) && mayBeLane();
    }

    /** Also if the name is gone. */
    boolean mayBeLane() {
        return awaited().anyMatch(again -> !Objects.equals(again.outcome(), first));
    }

    /** Fingerprints are saved, so this cannot change. */
    long identityOfLane() {
        return Fingerprint.mix(Fingerprint.hash(name.getBytes(UTF_8)), Fingerprint.hash(lane.getBytes(UTF_8)));
    }

    private static Held held(Remote reference, ClientScope scope) {
        Held answer = scope.own(Objects.requireNonNull(References.handleOf(reference)));
        answer.isLookup = true;
        return answer;
    }
}
