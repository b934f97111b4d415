package dev.vatline.kernel.vat;

import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.Names;
import java.util.Objects;

/** Gives a vat its share of the kernel: a few notices and pieces of mail, in the order that the promises require. */
public final class Scheduler {
    private static final int SLICE_STEPS = 16;
    private static final int STEP_ROWS = 256;

    private final Vats vats;
    private final Heap heap;
    private final Continuations continuations;
    private final Turns turns;
    private final Sessions sessions;
    private final Ending ending;
    private final Protocol protocol;

    Scheduler(
            Vats vats,
            Heap heap,
            Continuations continuations,
            Turns turns,
            Sessions sessions,
            Ending ending,
            Protocol protocol) {
        this.vats = vats;
        this.heap = heap;
        this.continuations = continuations;
        this.turns = turns;
        this.sessions = sessions;
        this.ending = ending;
        this.protocol = protocol;
    }

    /** Does up to {@code budget} steps of an agenda's task, and returns how many. */
    public int run(long id, int budget) {
        Vat vat = vats.edit(id);
        int steps = 0;
        boolean hasMore = true;
        while (hasMore && steps < Math.min(budget, SLICE_STEPS)) {
            hasMore = vat.isEnding ? ending.step(vat) : step(vat);
            protocol.router.endStep();
            steps++;
        }
        vat.isScheduled = false;
        if (hasMore) {
            vats.wake(vat);
        }
        return steps;
    }

    public void ring(Alarms.Alarm alarm) {
        switch (alarm.kind()) {
            case CONTINUATION -> vats.notice(alarm.vat(), alarm.id());
            case SESSION -> sessions.expire(alarm.vat());
        }
    }

    /** Returns false if there was nothing to do. */
    private boolean step(Vat vat) {
        if (vat.isSession && sessions.step(vat.id)) {
            return true;
        }
        if (vat.isSession && !sessions.hasRoom(vat.id)) {
            return false;
        }
        if (vat.inbox.isEmpty() && vat.notices.head() >= vat.noticesFirst) {
            vat.noticesFirst = vat.notices.tail();
        }
        if (vat.notices.head() < vat.noticesFirst) {
            notice(vat, vats.notices.get(vat.id, vat.notices.head()));
        } else if (!vat.inbox.isEmpty()) {
            read(vat, vats.inboxes.get(vat.id, vat.inbox.head()));
            vat.noticesFirst = vat.notices.tail();
        } else {
            return false;
        }
        return true;
    }

    /** A promise's notice stays at the head until all its waiters have been told, one in each step. */
    private void notice(Vat vat, long name) {
        Entry entry = Names.isPromise(name) ? protocol.clists.edit(vat.id, name) : null;
        boolean isSettled = entry != null && !entry.isUnresolved();
        long ready = Names.isPromise(name) ? Names.NONE : name;
        if (entry != null && isSettled && !entry.waiters().isEmpty()) {
            ready = continuations.tellWaiter(vat.id, entry);
        }
        if (entry == null || !isSettled || entry.waiters().isEmpty()) {
            vats.notices.pop(vat.id, vat.notices);
        }
        Continuation continuation = continuations.take(vat.id, ready);
        if (vat.isSession) {
            sessions.notice(vat.id, isSettled ? name : Names.NONE, continuation);
        } else if (continuation != null) {
            turns.resume(vat, continuation);
        }
    }

    private void read(Vat vat, Mail mail) {
        long noticesBefore = vat.notices.tail();
        if (mail instanceof Mail.Delivery(Call call)) {
            protocol.shortening.settleVia(vat.id, call);
            if (vat.notices.tail() > noticesBefore) {
                return;
            }
        }
        long index = vat.inbox.head();
        switch (vats.inboxes.pop(vat.id, vat.inbox)) {
            case Mail.Delivery(Call call) -> deliver(vat, call);
            case Mail.Told told -> protocol.adoption.tell(vat.id, told.promise(), told.ticket(), told.answer());
            case Mail.Unheld(long object) -> {
                if (protocol.exports.isUnheld(object, index)) {
                    collect(vat, object);
                }
            }
        }
    }

    private void deliver(Vat vat, Call call) {
        if (protocol.exports.find(call.target()) == null) {
            protocol.replies.reject(call, Errors.noSuchTarget(call.target()));
            return;
        }
        protocol.adoption.adopt(vat.id, call.steps().first().copies());
        // The call may have come through a promise that it carries itself.
        protocol.shortening.settleVia(vat.id, call);
        if (vat.isSession) {
            sessions.deliver(vat.id, call);
        } else {
            turns.deliver(vat, call);
        }
    }

    private void collect(Vat vat, long object) {
        if (Objects.requireNonNull(protocol.exports.find(object)).hasRows()
                && heap.removeRows(vat.id, object, STEP_ROWS)) {
            protocol.exports.release(object, 0);
            return;
        }
        heap.removeState(vat.id, object);
        protocol.exports.remove(object);
        if (vat.isSession) {
            sessions.collected(vat.id, object);
        }
    }
}
