package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Alarms.Alarm;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Table;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Objects;

/**
 * A timer that had rung and could not fire yet waited in one of two tables, and an alarm of its own worked one of them off. Such
 * timers become alarms again, and join their vat's line when they ring.
 */
final class WaitingTimers {
    /** (vat, id): a timer whose vat had not arrived, or had a held turn. */
    static final byte EARLY = 59;

    /** (when it was set, id): the alarm of a moved vat's timer that tied with others. */
    static final byte TIED = 66;

    private static final int BACKLOG_KIND = 7;

    private WaitingTimers() {}

    static void setEarlyAgain(StoredGroup kernel, Rows.Row row) {
        Key key = Key.of(row.key());
        byte[] stepKey = Key.toBytes(Space.CONTINUATIONS, key.major(), key.minor());
        Decoder step = kernel.open(
                new Rows.Row(stepKey, Objects.requireNonNull(kernel.rows().get(stepKey))));
        step.name();
        var _ = Value.read(step);
        step.names();
        setAgain(kernel, row, key.major(), step.number() - 1);
    }

    static void setTiedAgain(StoredGroup kernel, Rows.Row row) {
        Decoder alarm = kernel.open(row);
        alarm.number();
        long vat = alarm.name();
        alarm.name();
        setAgain(kernel, row, vat, alarm.number());
    }

    static void dropIfBacklog(StoredGroup kernel, Rows.Row row) {
        if (vatWithBacklog(row) != Names.NONE) {
            Key key = Key.of(row.key());
            kernel.table(Space.ALARMS, (_, _) -> {}, in -> List.of(in.number(), in.name(), in.name(), in.number()))
                    .remove(key.major(), key.minor());
        }
    }

    /** The vat whose backlog an alarm worked off, or {@link Names#NONE} if it is of another kind. */
    static long vatWithBacklog(Rows.Row alarm) {
        Decoder in = new Decoder(alarm.value());
        return in.number() == BACKLOG_KIND ? in.name() : Names.NONE;
    }

    private static void setAgain(StoredGroup kernel, Rows.Row row, long vat, long deadlineMillis) {
        long id = Key.of(row.key()).minor();
        Table<Alarm> alarms = kernel.table(Space.ALARMS, Alarm::write, Alarm::read);
        alarms.put(deadlineMillis, id, new Alarm(Alarms.Kind.NOTICE, vat, id, 0));
        kernel.rows().delete(row.key());
    }
}
