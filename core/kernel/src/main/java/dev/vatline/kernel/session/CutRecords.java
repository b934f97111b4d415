package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Why clients were cut, and which of their requests had been saved, for those that lost their connection before they heard. Also
 * what it takes to start a session again, if it was ended early because its client never showed that it knew of it.
 */
public final class CutRecords {
    /** @param leases null if the client was cut */
    record Parting(byte[] nameKey, long incarnation, long savedRequest, String reason, Leases.@Nullable Spare leases) {
        void write(Encoder out) {
            out.bytes(nameKey).number(incarnation).number(savedRequest).text(reason);
            if (leases != null) {
                out.number(leases.lease()).number(leases.nextLease()).number(leases.lastSerial());
            }
        }

        static Parting read(Decoder in) {
            return new Parting(
                    in.bytes(),
                    in.number(),
                    in.number(),
                    in.text(),
                    in.remaining() == 0 ? null : new Leases.Spare(in.number(), in.number(), in.number()));
        }
    }

    private final Store store;
    private final Settings settings;
    private final Alarms alarms;
    private final Table<Parting> partings;

    CutRecords(Store store, Settings settings, Alarms alarms) {
        this.store = store;
        this.settings = settings;
        this.alarms = alarms;
        partings = store.table(Space.PARTINGS, Parting::write, Parting::read);
    }

    /** It is kept for as long as the session would have waited for its client. */
    void remember(Session session, String reason) {
        keep(
                new Parting(session.nameKey, session.incarnation, session.savedRequest, reason, null),
                session.lifetimeMillis(settings));
    }

    /** For a session that has nothing but its leases. */
    void setAside(Session session, long millis) {
        var leases = new Leases.Spare(session.lease, session.nextLease, session.lastSerial);
        keep(new Parting(session.nameKey, session.incarnation, 0, "", leases), millis);
    }

    /** Gives the leases of a session that was set aside, but only once. */
    Leases.@Nullable Spare takeUp(byte[] nameKey, long incarnation) {
        Parting parting = find(nameKey, incarnation);
        if (parting == null || parting.leases == null) {
            return null;
        }
        forget(key(nameKey, incarnation));
        return parting.leases;
    }

    private void keep(Parting parting, long millis) {
        long key = key(parting.nameKey, parting.incarnation);
        partings.put(key, 0, parting);
        alarms.set(
                store.timeMillis() + millis,
                new Alarms.Alarm(Alarms.Kind.PARTING, Names.NONE, store.fresh(Names.Kind.RECORD), key));
    }

    @Nullable
    Parting find(byte[] nameKey, long incarnation) {
        Parting parting = partings.peek(key(nameKey, incarnation), 0);
        return parting != null && parting.incarnation == incarnation && Arrays.equals(parting.nameKey, nameKey)
                ? parting
                : null;
    }

    public void forget(long key) {
        partings.remove(key, 0);
    }

    private static long key(byte[] nameKey, long incarnation) {
        return (incarnation ^ Arrays.hashCode(nameKey)) & (Long.MAX_VALUE >> 1);
    }
}
