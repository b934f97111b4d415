package dev.vatline.simulator.random;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks what {@code once} promises. Each payment runs exactly once, whatever its processes repeat or leave out after it was
 * confirmed. Every true retry gets the first result, another request with its key is refused, and later calls follow it.
 */
final class KeyedClaims {
    private record Told(int payment, int line) {}

    private final List<Told> results = new ArrayList<>();
    private final List<String> broken = new ArrayList<>();

    /** Takes the settled result of a true attempt, or of reading the key of a payment that was saved. */
    void attempted(int payment, Promise<Integer> result) {
        result.failure()
                .ifPresentOrElse(
                        failure -> broken.add(
                                "ONCE: a true attempt at payment %d got %s".formatted(payment, failure.getMessage())),
                        () -> results.add(new Told(payment, result.get())));
    }

    /** Takes the settled result of another request under the key of a payment that was saved. */
    void reused(int payment, Promise<Integer> result) {
        if (result.failure().map(Failure::type).filter("KeyReused"::equals).isEmpty()) {
            broken.add("ONCE: another request with the key of payment %d was not refused".formatted(payment));
        }
    }

    /** @param tills the lines of each, at the end */
    Optional<String> firstBroken(int payments, List<List<Till.Line>> tills) {
        Map<Integer, Integer> lineOf = new HashMap<>();
        for (List<Till.Line> lines : tills) {
            for (int index = 0; index < lines.size(); index++) {
                Till.Line line = lines.get(index);
                if (line.isPayment() && lineOf.put(line.payment(), index) != null) {
                    broken.add("ONCE: payment %d ran twice".formatted(line.payment()));
                } else if (!lineOf.containsKey(line.payment())) {
                    broken.add("ONCE: a later call passed payment %d".formatted(line.payment()));
                }
            }
        }
        for (int payment = 0; payment < payments; payment++) {
            if (!lineOf.containsKey(payment)) {
                broken.add("ONCE: payment %d was confirmed, and is lost".formatted(payment));
            }
        }
        results.stream()
                .filter(told -> lineOf.getOrDefault(told.payment, told.line) != told.line)
                .forEach(told -> broken.add("ONCE: payment %d got another's result".formatted(told.payment)));
        return broken.stream().findFirst();
    }
}
