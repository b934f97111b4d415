package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Act;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Slows all of a vat's senders together, once a connection is near the hard cap. A turn that would send on it is undone, and waits
 * in its object's stall. The stalls then take turns, with a pause after each send. All other turns go on.
 *
 * <p>While any turn waits so, the vat has a {@link Mail.NextSender} or an alarm for one. The rest is not stored, and a new
 * leader begins a new round.
 */
public final class VatThrottle {
    /** One pass through a vat's stalls. */
    private final class Round {
        final long startSerial = store.nextSerial();
        long pausedUntilMillis;
        long fromObject;
        boolean needsAnother;
        boolean isServing;
    }

    private final Store store;
    private final Vats vats;
    private final Alarms alarms;
    private final Protocol protocol;
    private final Map<Long, Round> rounds = new HashMap<>();

    VatThrottle(Store store, Vats vats, Alarms alarms, Protocol protocol) {
        this.store = store;
        this.vats = vats;
        this.alarms = alarms;
        this.protocol = protocol;
    }

    /** An alarm stays behind when its vat moves, so mail must stand for it. */
    public static void prepareMove(Store store, Vats vats, long vat) {
        if (store.tableOf(Space.STALLS).minors(vat, 0, 1).length > 0) {
            var _ = vats.postIfOpen(vat, new Mail.NextSender());
        }
    }

    public void ring(long vat) {
        if (protocol.homes.isHere(vat)) {
            var _ = vats.postIfOpen(vat, new Mail.NextSender());
        }
    }

    /** Follows a turn that has sent near the cap. */
    void pause(long vat, long millis) {
        Round round = rounds.computeIfAbsent(vat, _ -> new Round());
        round.pausedUntilMillis = store.timeMillis() + millis;
        alarms.set(
                round.pausedUntilMillis, new Alarms.Alarm(Alarms.Kind.SENDER, vat, store.fresh(Names.Kind.RECORD), 0));
    }

    /** Whether a turn must have no effect, and wait. A service's never must, since its object would be overtaken by its kin. */
    boolean defers(Vat vat, Turn turn) {
        Round round = rounds.isEmpty() || vat.program.equals(Surroundings.SERVICE) ? null : rounds.get(vat.id);
        if (round == null || round.isServing || turn.acts().stream().noneMatch(act -> sendsNearCap(vat.id, act))) {
            return false;
        }
        round.needsAnother = true;
        return true;
    }

    /** Acts on a {@link Mail.NextSender}. {@code serve} gives an object's stall one turn, and says if it could take it. */
    void serveNext(long vat, LongPredicate serve) {
        Round round = rounds.computeIfAbsent(vat, _ -> new Round());
        if (isPaused(round)) {
            return;
        }
        long[] next = store.tableOf(Space.STALLS).minors(vat, round.fromObject, 1);
        if ((next.length == 0 && !round.needsAnother) || !protocol.connections.isAnyNearCap(vat)) {
            forget(vat);
            vats.post(vat, new Mail.ResumeAll(Names.NONE));
            return;
        }
        if (next.length == 0) {
            rounds.put(vat, new Round());
        } else {
            round.fromObject = next[0] + 1;
            round.isServing = true;
            // New objects would otherwise keep a round from ending.
            boolean isNew = Names.maker(next[0]) == store.kernel() && Names.serial(next[0]) >= round.startSerial;
            round.needsAnother |= isNew || serve.test(next[0]);
            round.isServing = false;
        }
        if (!isPaused(round)) {
            vats.post(vat, new Mail.NextSender());
        }
    }

    void forget(long vat) {
        rounds.remove(vat);
    }

    private boolean isPaused(Round round) {
        return store.timeMillis() < round.pausedUntilMillis;
    }

    private boolean sendsNearCap(long vat, Act act) {
        if (!(act instanceof Act.Send send)) {
            return false;
        }
        Entry entry = protocol.clists.peek(vat, send.target());
        int connection = entry != null && entry.isUsable()
                ? protocol.sending.homeOf(vat, send.target())
                : Names.isHost(send.target()) ? protocol.aliases.of(Names.maker(send.target())) : store.kernel();
        return protocol.connections.isNearCap(vat, connection);
    }
}
