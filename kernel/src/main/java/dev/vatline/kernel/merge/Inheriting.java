package dev.vatline.kernel.merge;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.MergeFrame;
import dev.vatline.kernel.frame.MergeStage;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Agenda;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.stream.Fence;
import dev.vatline.kernel.stream.Links;
import dev.vatline.kernel.stream.Successors;
import dev.vatline.kernel.stream.Successors.Doubt;
import dev.vatline.kernel.vat.Vats;
import java.util.List;

/**
 * The other kernels' side of a merge, which is mostly the heir's. The heir puts the rows straight into its tables. Only a
 * frame, a task or an alarm could make it act on one, and each of those waits for the last page.
 */
public final class Inheriting {
    private static final int ALARMS_AT_ONCE = 16;
    private static final Key FIRST = new Key(0, 0);

    /** The details of the alarms that carry on with work which is too much for one step. */
    private static final int EARLY_ALARMS = 0;

    private static final int KEPT_ENTRIES = 1;

    private final Store store;
    private final Agenda agenda;
    private final Alarms alarms;
    private final Vats vats;
    private final KernelRows rows;
    private final Protocol protocol;
    private final Successors successors;

    /** How far that work has got. A new leader starts with what is left. */
    private Key nextAlarm = FIRST;

    private Key nextEntry = FIRST;

    public Inheriting(Store store, Agenda agenda, Alarms alarms, Vats vats, KernelRows rows, Protocol protocol) {
        this.store = store;
        this.agenda = agenda;
        this.alarms = alarms;
        this.vats = vats;
        this.rows = rows;
        this.protocol = protocol;
        successors = protocol.successors;
    }

    public void hear(MergeFrame.Notice notice) {
        successors.learn(notice.kernel(), notice.heir(), notice.stage(), doubt(notice.followsLoss()));
        for (long position : notice.stranded()) {
            protocol.abandonments.strand(notice.kernel(), position);
        }
        if (notice.heir() == store.kernel() && notice.stage() == MergeStage.MERGED) {
            nextAlarm = FIRST;
            setSomeAgain();
        } else if (notice.heir() == store.kernel() && notice.stage() == MergeStage.FLUSHED) {
            nextEntry = FIRST;
            reviewSomeKept();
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

    /** Keeps an alarm that has come due before the last page, or acts on one of its own. Returns whether it did either. */
    public boolean takes(long deadlineMillis, Alarms.Alarm alarm) {
        if (alarm.kind() == Alarms.Kind.BACKLOG && Names.isSystemVat(alarm.vat())) {
            if (alarm.detail() == EARLY_ALARMS) {
                setSomeAgain();
            } else {
                reviewSomeKept();
            }
            return true;
        }
        boolean isEarly = successors.isTakingOver() && vats.has(alarm.vat()) && !protocol.homes.isHere(alarm.vat());
        if (isEarly) {
            alarms.keepEarly(deadlineMillis, alarm);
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

    /** It goes on with a deadline of zero, so that no later alarm rings before these. */
    private void setSomeAgain() {
        List<Key> keys = alarms.setEarlyAgain(nextAlarm, ALARMS_AT_ONCE);
        if (keys.size() == ALARMS_AT_ONCE) {
            nextAlarm = keys.getLast();
            goOn(EARLY_ALARMS, 0);
        }
    }

    private void reviewSomeKept() {
        Key next = protocol.retirement.reviewKeptFrom(nextEntry);
        if (next != null) {
            nextEntry = next;
            goOn(KEPT_ENTRIES, store.timeMillis() + 1);
        }
    }

    private void goOn(int work, long deadlineMillis) {
        long id = store.fresh(Names.Kind.RECORD);
        alarms.set(deadlineMillis, new Alarms.Alarm(Alarms.Kind.BACKLOG, Names.systemVat(store.kernel()), id, work));
    }

    private static Doubt doubt(boolean followsLoss) {
        return followsLoss ? Doubt.OF_ABANDONED_SENDERS : Doubt.NONE;
    }
}
