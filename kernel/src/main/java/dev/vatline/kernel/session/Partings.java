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

/** Why clients were cut, and which of their requests had been saved, for those that lost their connection before they heard. */
public final class Partings {
    record Parting(byte[] nameKey, long incarnation, long savedRequest, String reason) {
        void write(Encoder out) {
            out.bytes(nameKey).number(incarnation).number(savedRequest).text(reason);
        }

        static Parting read(Decoder in) {
            return new Parting(in.bytes(), in.number(), in.number(), in.text());
        }
    }

    private final Store store;
    private final Settings settings;
    private final Alarms alarms;
    private final Table<Parting> partings;

    Partings(Store store, Settings settings, Alarms alarms) {
        this.store = store;
        this.settings = settings;
        this.alarms = alarms;
        partings = store.table(Space.PARTINGS, Parting::write, Parting::read);
    }

    /** It is kept for as long as the session would have waited for its client. */
    void remember(Session session, String reason) {
        long key = key(session.nameKey, session.incarnation);
        partings.put(key, 0, new Parting(session.nameKey, session.incarnation, session.savedRequest, reason));
        alarms.set(
                store.timeMillis() + session.lifetimeMillis(settings),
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
