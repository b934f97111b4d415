package dev.vatline.audit.check;

import dev.vatline.audit.vats.Move;
import java.util.ArrayList;
import java.util.List;

/**
 * What the guarantees demand of one note, worked out from the plan alone.
 *
 * @param follows the note that must come before it, or -1
 * @param because the promise that says so
 */
record Expectation(int id, int follows, Claim because, int sender, Route route, Move.Style style) {
    private static final int CLIENT = -1;

    /** What a note is sent on. */
    enum Route {
        /** The promise that the plan began with, or one that resolves through it. */
        FIRST_PROMISE,
        /** A promise that someone resolved to the object itself. */
        OTHER_PROMISE,
        OBJECT
    }

    /** A reference in one holder's hands. */
    private record Hand(int last, Claim because, Route route) {}

    /** For a client that starts with a promise. */
    static List<Expectation> of(List<Move> plan) {
        List<Expectation> all = new ArrayList<>();
        walk(CLIENT, new Hand(-1, Claim.SEND_ORDER, Route.FIRST_PROMISE), plan, all);
        return all;
    }

    /** Whether it travels through the promise that its receipt reports on. */
    boolean passesWatchedPromise() {
        return style == Move.Style.CARRYING ? route != Route.OBJECT : route == Route.FIRST_PROMISE;
    }

    private static Hand walk(int holder, Hand start, List<Move> plan, List<Expectation> all) {
        Hand hand = start;
        for (Move move : plan) {
            hand = switch (move) {
                case Move.Send send -> {
                    all.add(new Expectation(send.id(), hand.last, hand.because, holder, hand.route, send.style()));
                    yield new Hand(send.id(), Claim.SEND_ORDER, hand.route);
                }
                case Move.Pass pass -> {
                    Hand end = walk(pass.actor(), new Hand(hand.last, Claim.FORK, hand.route), pass.plan(), all);
                    Route onward = end.route == Route.OBJECT ? Route.OTHER_PROMISE : end.route;
                    yield pass.back() == Move.Return.NEVER ? hand : new Hand(end.last, Claim.RESOLUTION, onward);
                }
                case Move.Wait wait ->
                    wait.takeValue() && hand.route != Route.OBJECT
                            ? new Hand(hand.last, Claim.SHORTENING, Route.OBJECT)
                            : hand;
                case Move.Sleep _ -> hand;
            };
        }
        return hand;
    }
}
