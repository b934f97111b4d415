package dev.vatline.simulator.random;

import dev.vatline.client.LanePosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/** The outside's own record of a service's attempts, and what docs/develop/services.md promises of it. */
final class ServiceLedger {
    /** A caller numbers its calls in the order in which it sends them. */
    record Call(String caller, String lane, int number) {}

    private record Attempt(UUID key, LanePosition position) {}

    private final boolean givesUp;
    private final Excuses excuses;
    private final Map<Call, Attempt> attempts = new HashMap<>();
    private final Set<UUID> keys = new HashSet<>();
    private final Set<Call> answered = new HashSet<>();
    private final Map<String, Call> latest = new HashMap<>();
    private final List<String> violations = new ArrayList<>();

    ServiceLedger(boolean givesUp, Excuses excuses) {
        this.excuses = excuses;
        this.givesUp = givesUp;
    }

    void began(Call call, UUID key, LanePosition position) {
        Attempt attempt = new Attempt(key, position);
        Attempt first = attempts.putIfAbsent(call, attempt);
        if (first != null) {
            require(first.equals(attempt), call + " was attempted as " + first + " and as " + attempt);
            return;
        }
        require(keys.add(key), call + " has the key of another call");
        require(position.lane().equals(call.lane), call + " came in " + position);
        Call before = latest.put(call.lane, call);
        // A worker that was taken for dead can begin a call that has been given up.
        if (before != null && !givesUp) {
            require(answered.contains(before), call + " began while " + before + " had no answer");
            require(numberOf(before) < position.number(), call + " has a lower position than " + before);
        }
    }

    void answered(Call call) {
        answered.add(call);
    }

    /** @param outcome the key that a worker answered with, or a failure's certainty and type */
    void checkOutcome(Call call, String outcome) {
        Attempt attempt = attempts.get(call);
        boolean isRight = switch (outcome) {
            case "NOT_RUN ServiceGaveUp" -> givesUp && attempt == null;
            case "UNKNOWN ServiceGaveUp" -> givesUp;
            default ->
                excuses.cover(outcome)
                        ? attempt == null || !outcome.startsWith("NOT_RUN")
                        : answered.contains(call) && attempt != null && outcome.equals(attempt.key.toString());
        };
        require(isRight, call + " ended with " + outcome + ", and its attempts were " + attempt);
    }

    /** For a call that was saved, and has no result. */
    void checkMade(Call call) {
        require(givesUp || excuses.areAny() || answered.contains(call), call + " was never made");
    }

    /** Each caller's calls in a lane must have their positions in the order sent. */
    void checkOrder() {
        Map<List<String>, Call> last = new HashMap<>();
        attempts.keySet().stream()
                .sorted(Comparator.comparingLong(this::numberOf))
                .forEach(call -> {
                    Call before = last.put(List.of(call.caller, call.lane), call);
                    require(before == null || before.number < call.number, before + " overtook " + call);
                });
    }

    List<String> violations() {
        return violations;
    }

    private long numberOf(Call call) {
        return Objects.requireNonNull(attempts.get(call)).position.number();
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            violations.add(otherwise);
        }
    }
}
