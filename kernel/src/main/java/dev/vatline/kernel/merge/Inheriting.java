package dev.vatline.kernel.merge;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.MergeFrame;
import dev.vatline.kernel.frame.MergeStage;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Agenda;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.stream.Fence;
import dev.vatline.kernel.stream.Links;
import dev.vatline.kernel.stream.Successors;
import dev.vatline.kernel.stream.Successors.Doubt;
import dev.vatline.kernel.vat.Vats;
import java.util.Objects;

/**
 * The other kernels' side of a merge, which is mostly the heir's. The heir puts the rows straight into its tables. Only a
 * frame, a task or an alarm could make it act on one, and each of those waits for the last page.
 */
public final class Inheriting {
    private final Store store;
    private final Agenda agenda;
    private final Alarms alarms;
    private final Vats vats;
    private final KernelRows rows;
    private final Protocol protocol;
    private final Successors successors;
    private final Table<Alarms.Alarm> earlyAlarms;

    public Inheriting(Store store, Agenda agenda, Alarms alarms, Vats vats, KernelRows rows, Protocol protocol) {
        this.store = store;
        this.agenda = agenda;
        this.alarms = alarms;
        this.vats = vats;
        this.rows = rows;
        this.protocol = protocol;
        successors = protocol.successors;
        earlyAlarms = store.table(Space.EARLY_ALARMS, Alarms.Alarm::write, Alarms.Alarm::read);
    }

    public void hear(MergeFrame.Notice notice) {
        successors.learn(notice.kernel(), notice.heir(), notice.stage(), doubt(notice.followsLoss()));
        for (long position : notice.stranded()) {
            protocol.abandonments.strand(notice.kernel(), position);
        }
        if (notice.heir() == store.kernel() && notice.stage() == MergeStage.MERGED) {
            for (Key key : earlyAlarms.allKeys()) {
                alarms.set(key.major(), Objects.requireNonNull(earlyAlarms.remove(key.major(), key.minor())));
            }
        } else if (notice.heir() == store.kernel() && notice.stage() == MergeStage.FLUSHED) {
            protocol.retirement.reviewAllKept();
        }
        Links links = protocol.links;
        MergeFrame heard = new MergeFrame.Heard(store.kernel(), links.sent(notice.kernel()));
        links.postExactly(notice.kernel(), Fence.NONE, true).fill(heard);
    }

    /** Stores a page. Inherited sessions go on making names under the retiring kernel's number, so this one skips the serials that it used. */
    public void take(MergeFrame.Page page) {
        successors.learn(page.kernel(), store.kernel(), MergeStage.HANDING_OVER, Doubt.NONE);
        store.takeSerials(Math.max(0, page.nextSerial() - store.nextSerial()));
        page.rows().forEach(row -> rows.put(page.kernel(), row));
    }

    public void schedule(MergeFrame.Ready ready) {
        agenda.add(Names.isPromise(ready.subject()) ? Agenda.Kind.PLACE : Agenda.Kind.VAT, ready.subject());
    }

    /** Keeps an alarm that has come due before the last page, and returns whether it did. */
    public boolean holdsBack(long deadlineMillis, Alarms.Alarm alarm) {
        boolean isEarly = successors.isTakingOver() && vats.has(alarm.vat()) && !protocol.homes.isHere(alarm.vat());
        if (isEarly) {
            earlyAlarms.put(deadlineMillis, alarm.id(), alarm);
        }
        return isEarly;
    }

    /** Ends the link to a kernel that has been retired. A kernel that was made since hears of it only in this way. */
    public void retired(int kernel, int heir, boolean hasStranded) {
        if (successors.learn(
                kernel, heir, MergeStage.GONE, hasStranded ? Doubt.ALL : doubt(!protocol.abandonments.isEmpty()))) {
            protocol.links.close(kernel);
            protocol.retirement.notePassed(kernel);
        }
    }

    private static Doubt doubt(boolean followsLoss) {
        return followsLoss ? Doubt.OF_ABANDONED_SENDERS : Doubt.NONE;
    }
}
