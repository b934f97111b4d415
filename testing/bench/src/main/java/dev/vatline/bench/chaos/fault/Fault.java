package dev.vatline.bench.chaos.fault;

/**
 * One fault that is ready to be applied.
 *
 * @param form what is done, in the same words for every fault of this form
 * @param victim to whom
 * @param prelude what must happen well before it, and is not itself a fault
 */
public record Fault(String form, String victim, Runnable prelude, Runnable begin, Runnable end) {
    Fault(String form, String victim, Runnable begin, Runnable end) {
        this(form, victim, () -> {}, begin, end);
    }

    @Override
    public String toString() {
        return "\"" + form + "\" (" + victim + ")";
    }
}
