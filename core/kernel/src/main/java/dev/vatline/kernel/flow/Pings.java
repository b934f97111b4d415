package dev.vatline.kernel.flow;

/** Bounds the sum of idle clients' pings. Thousands of them would otherwise take most of a slow node's time. */
public final class Pings {
    /** This many idle clients may ping at the usual rate. */
    private static final int USUAL_CLIENTS = 150;

    /** A ping must still come well within the minute after which a silent client is dropped. */
    private static final int MOST_SLOWDOWN = 50;

    private Pings() {}

    /** How many times more seldom than usual an idle client should ping a node that has this many. */
    public static int idleSlowdown(int clients) {
        return Math.clamp(clients / USUAL_CLIENTS, 1, MOST_SLOWDOWN);
    }
}
