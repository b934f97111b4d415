package dev.vatline.node.ahead;

import dev.vatline.node.ahead.Briefing.Delegated;
import dev.vatline.node.ahead.Briefing.Stored;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;

/**
 * A follower's side. It learns that a batch is final from the other followers in its region, and tells them in turn. So
 * each region works out finality by local messages, and a packet that a follower releases needs no further trip to the leader.
 */
final class FollowerFinality {
    private final Fates fates;
    private final BiConsumer<Integer, byte[]> outlet;
    private final ArrayDeque<Stored> batches = new ArrayDeque<>();
    private final ArrayDeque<Delegated> packets = new ArrayDeque<>();
    private final Notices notices;
    private int leader;
    private long term;

    /** @param outlet takes each packet that may leave, with the leader that made it */
    FollowerFinality(Fates fates, BiConsumer<Integer, byte[]> outlet) {
        this.fates = fates;
        this.outlet = outlet;
        notices = new Notices(fates, true);
    }

    /** A new leader sends again what the last one left here. */
    void take(int from, Briefing briefing) {
        if (briefing.term() != term) {
            batches.clear();
            packets.clear();
            term = briefing.term();
        }
        leader = from;
        fates.decide(term, briefing.finalThrough(), Fates.OPEN);
        switch (briefing) {
            case Stored stored -> {
                batches.add(stored);
                notices.stored(term, stored.number(), stored.receivers());
            }
            case Delegated delegated -> packets.add(delegated);
        }
        advance();
    }

    void advance() {
        if (batches.isEmpty() && packets.isEmpty()) {
            return;
        }
        long through = fates.finalThrough(term);
        while (!batches.isEmpty() && isFinal(batches.element(), through)) {
            Stored batch = batches.remove();
            through = Math.max(through, batch.number());
            notices.becameFinal(batch.receivers());
        }
        fates.decide(term, through, Fates.OPEN);
        notices.send(term);
        while (!packets.isEmpty() && packets.element().awaited() <= through) {
            outlet.accept(leader, packets.remove().packet());
        }
    }

    private boolean isFinal(Stored batch, long through) {
        return batch.number() <= through
                || (batch.number() == through + 1 && fates.areMet(batch.needs(), batch.causes()));
    }
}
