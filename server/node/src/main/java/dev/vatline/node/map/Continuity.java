package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.log.Attendance;
import dev.vatline.log.Attendance.Presence;
import dev.vatline.log.Leadership;
import dev.vatline.platform.Loop;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows that the keepers have lost no commit, or says that they may have. No disk can show that, since an old folder looks like
 * the latest. A keeper that has not restarted can. So the log has each keeper's {@linkplain Presence#opening opening}, in a {@link Review}.
 *
 * <p>The leader holds a review when it is elected, and when a keeper has restarted, the members have changed or a kernel has been
 * abandoned. It saves new openings only at the end of one, with any doubt. See journal/design/doubted-lists.md.
 */
final class Continuity {
    private static final Logger LOG = LoggerFactory.getLogger(Continuity.class);
    private static final byte[] ROW = {18};

    /** How long a review waits for keepers that are silent. Giving up can only cost a doubt. */
    private static final long PATIENCE_MILLIS = 3_000;

    /** @param index a witness must acknowledge a later entry. It then had no later leader when {@code claim} was made. */
    private record Round(Review claim, long index, long endMillis) {}

    private final Leadership leadership;
    private final Loop loop;
    private final Runnable doubt;
    private @Nullable Review last;
    private @Nullable Round open;
    private int term;
    private boolean isFounding;

    /** @param doubt hears that commits may be lost */
    Continuity(Leadership leadership, Loop loop, Runnable doubt) {
        this.leadership = leadership;
        this.loop = loop;
        this.doubt = doubt;
        byte[] saved = leadership.rows().get(ROW);
        last = saved == null ? null : Decoder.whole(saved, Review::read);
    }

    /**
     * The term's own first entry serves for its first review, which therefore takes no new opening.
     *
     * @param hasNoPast whether the log has no record of any kernel, so that there is nothing to review
     */
    void elected(int newTerm, boolean hasNoPast, BitSet abandoned) {
        term = newTerm;
        isFounding = hasNoPast && abandoned.isEmpty();
        if (last != null) {
            open = new Round(new Review(term, last.members(), last.openings(), abandoned), 0, endOfPatience());
        }
        review(abandoned);
    }

    /** Ends the open review if it can, and begins one if it is due. */
    void review(BitSet abandoned) {
        conclude();
        leadership.attendance().filter(_ -> open == null).ifPresent(now -> {
            Review claim = new Review(term, now.members(), openingsAt(now), abandoned);
            if (!claim.equals(last) && now.members().isMajority(claim.openings()::containsKey)) {
                open = new Round(claim, now.lastIndex(), endOfPatience());
                leadership.confirm(this::conclude);
            }
        });
    }

    /** Whether a kernel was already abandoned at the last review. A later loss cannot have cost its list. */
    boolean covers(int kernel) {
        return last != null && last.abandoned().get(kernel);
    }

    /** Whether an abandoned kernel's list must wait for a review. There are none before cluster version 7. */
    boolean holdsBack(int kernel) {
        return !covers(kernel) && leadership.attendance().isPresent();
    }

    private void conclude() {
        Round round = open;
        Attendance now = leadership.attendance().orElse(null);
        if (round == null || now == null) {
            return;
        }
        if (last == null ? isFounding : last.isWitnessed(now, term, round.index)) {
            save(round.claim);
        } else if (last == null || last.haveMostRestarted(now) || loop.steadyMillis() >= round.endMillis) {
            LOG.info(
                    "The map cannot show that it has lost no commit, so kernels that run ahead must send their records again");
            doubt.run();
            save(new Review(term, now.members(), openingsAt(now), round.claim.abandoned()));
        }
    }

    /** A member that is away keeps the opening that it had. */
    private Map<Integer, Long> openingsAt(Attendance now) {
        Map<Integer, Long> openings = new TreeMap<>(last == null ? Map.of() : last.openings());
        now.present().forEach(each -> openings.put(each.member(), each.opening()));
        openings.keySet().retainAll(now.members().all());
        return openings;
    }

    private long endOfPatience() {
        return loop.steadyMillis() + PATIENCE_MILLIS;
    }

    private void save(Review reviewed) {
        open = null;
        last = reviewed;
        leadership.rows().put(ROW, reviewed.encode());
        leadership.commit(() -> {});
    }
}
