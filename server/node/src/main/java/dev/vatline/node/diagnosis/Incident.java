package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.wire.Outcome;

/**
 * A parked turn, or a failure that nobody observed.
 *
 * @param id as {@link #show} writes it
 * @param vat empty, like {@code object}, for a call that reached none
 * @param stack of a parked turn's latest attempt, with its causes. A failure's is in the logs.
 * @param times how often the turn has been tried, or the failure has happened
 * @param waiting the calls and steps behind a parked turn
 */
public record Incident(
        String id,
        long timeMillis,
        String vat,
        String object,
        boolean canRetry,
        String type,
        String message,
        String origin,
        String stack,
        long times,
        long waiting) {
    /** The id of a parked turn or a failure as an operator types it, such as {@code 4:4000000000a8}. */
    public static String show(long id) {
        return Names.maker(id) + ":" + Long.toHexString(id);
    }

    /** Reads what {@link #show} wrote. */
    public static long parse(String text) {
        String id = text.strip();
        if (id.matches("[0-9]{1,5}:[0-9a-fA-F]{1,16}")) {
            long name = Long.parseUnsignedLong(id.substring(id.indexOf(':') + 1), 16);
            if (name > 0 && Names.maker(name) == Integer.parseInt(id.substring(0, id.indexOf(':')))) {
                return name;
            }
        }
        throw new IllegalArgumentException(
                text + " is not an id, as `vatline parked` and `vatline failures` show them");
    }

    /** A failure that kept no call is known only by its origin: a vat, and perhaps a method. */
    boolean isOf(String name) {
        String start = "vat " + name + ", ";
        return vat.isEmpty()
                ? origin.equals("vat " + name)
                        || (origin.startsWith(start)
                                && !origin.substring(start.length()).contains(", "))
                : vat.equals(name);
    }

    static Incident of(Fact fact) {
        return switch (fact) {
            case Fact.Parked(ParkedTurn it) ->
                of(
                        it.id(),
                        it.timeMillis(),
                        it.vatName(),
                        it.object(),
                        true,
                        it.failure(),
                        it.attempts(),
                        it.waiting());
            case Fact.Failed(Unobserved it, boolean canRetry) ->
                of(it.id(), it.timeMillis(), it.vatName(), it.object(), canRetry, it.failure(), it.times(), 0);
            default -> throw new IllegalArgumentException(fact + " is not an incident");
        };
    }

    private static Incident of(
            long id,
            long timeMillis,
            String vat,
            long object,
            boolean canRetry,
            Outcome.Failure failure,
            long times,
            long waiting) {
        return new Incident(
                show(id),
                timeMillis,
                vat,
                object == Names.NONE ? "" : Names.show(object),
                canRetry,
                failure.type(),
                failure.message(),
                failure.origin(),
                failure.details(),
                times,
                waiting);
    }
}
