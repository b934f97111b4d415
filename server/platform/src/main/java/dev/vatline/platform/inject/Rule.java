package dev.vatline.platform.inject;

import java.math.BigDecimal;
import java.util.Locale;

/**
 * One condition on the traffic from one side to another. A side is a node's or client's name, a region, {@link #ANYONE}
 * or {@link #ELSEWHERE}.
 */
public record Rule(Kind kind, String from, String to, double amount) {
    public static final String ANYONE = "any";
    /** Anyone who is not in the region of the other side. */
    public static final String ELSEWHERE = "elsewhere";

    /** What a rule sets, and the largest amount. */
    public enum Kind {
        /** Milliseconds, one way. */
        DELAY(10_000),
        /** Up to this many more milliseconds, drawn evenly for each write. */
        JITTER(10_000),
        /** The percentage of TCP segments that must be sent again. */
        LOSS(50),
        /** With an amount of 1, nothing gets through. */
        CUT(1),
        /** Milliseconds that each sync takes on the first side's disks. It leaves traffic alone. */
        SYNC(10_000);

        private final int most;

        Kind(int most) {
            this.most = most;
        }

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Rule {
        if (!(amount >= 0 && amount <= kind.most)) {
            throw new IllegalArgumentException(kind.word() + " must be from 0 to " + kind.most + ", not " + amount);
        }
        if (!from.matches("\\S+") || !to.matches("\\S+")) {
            throw new IllegalArgumentException("a side must be one word, unlike \"" + from + "\" and \"" + to + "\"");
        }
    }

    /** Whether it sets the delay, jitter or loss between all regions. */
    boolean isDistance() {
        return kind != Kind.CUT && from.equals(ANYONE) && to.equals(ELSEWHERE);
    }

    boolean covers(Party sender, Party receiver) {
        return matches(from, sender, receiver) && matches(to, receiver, sender);
    }

    private static boolean matches(String side, Party party, Party other) {
        return switch (side) {
            case ANYONE -> true;
            case ELSEWHERE -> !party.region().equals(other.region());
            default -> side.equals(party.name()) || side.equals(party.region());
        };
    }

    /** In words, for people. */
    public String describe() {
        String sides = isDistance() ? "between regions" : "from " + from + " to " + to;
        return switch (kind) {
            case DELAY, JITTER -> number() + " ms " + kind.word() + " " + sides;
            case LOSS -> number() + "% loss " + sides;
            case SYNC -> number() + " ms for each sync on " + from;
            case CUT -> (amount > 0 ? "a cut " : "no cut ") + sides;
        };
    }

    /** As a line of a {@link ConditionsFile}. */
    @Override
    public String toString() {
        return kind.word() + " " + from + " " + to + " " + number();
    }

    private String number() {
        return BigDecimal.valueOf(amount).stripTrailingZeros().toPlainString();
    }
}
