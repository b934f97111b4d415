package dev.vatline.kernel.host;

import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.session.Sessions;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.ObjectStore;
import dev.vatline.kernel.vat.ObjectThrottle;
import dev.vatline.kernel.vat.Parking;
import dev.vatline.kernel.vat.Topics;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.Vats;
import java.util.Arrays;

/** Takes an ended vat apart in small steps. Its objects stay as names, which reject calls, until nobody holds them. */
record Ending(
        Vats vats,
        ObjectStore heap,
        Continuations continuations,
        ObjectThrottle pacing,
        Parking parking,
        Sessions sessions,
        Topics topics,
        Protocol protocol) {
    private static final int STEP_ROWS = 8;

    /** Returns false once the vat is gone, or only waits for its topics' subscribers. */
    boolean step(Vat vat) {
        if (!vat.notices.isEmpty()) {
            vats.notices.pop(vat.id, vat.notices);
        } else if (!vat.inbox.isEmpty()) {
            discard(vat.inbox.head(), vats.takeMail(vat));
        } else if (!(vat.isSession && sessions.dismantle(vat.id))
                && !pacing.dismantle(vat.id)
                && !parking.dismantle(vat)
                && !removeRows(vat.id, vat.isSession)) {
            if (!vat.isSession && !topics.release(vat.id)) {
                return false;
            }
            vats.remove(vat.id);
            protocol.connections.end(vat.id);
            protocol.homes.removeIfOver(vat.id);
            return false;
        }
        return true;
    }

    private void discard(long index, Mail mail) {
        switch (mail) {
            case Mail.Delivery(Call call) -> protocol.replies.reject(call, Errors.vatEnded());
            case Mail.Told told -> protocol.replies.discard(told.answer());
            case Mail.Resume _,
                    Mail.ResumeAll _,
                    Mail.NextSender _,
                    Mail.RetryParked _,
                    Mail.NextRequest _,
                    Mail.Due _ -> {}
            case Mail.Unheld(long object) -> {
                if (protocol.exports.isUnheld(object, index)) {
                    protocol.exports.remove(object);
                }
            }
        }
    }

    private boolean removeRows(long vat, boolean isSession) {
        long[] saved = continuations.ids(vat, STEP_ROWS);
        if (saved.length > 0) {
            Arrays.stream(saved).forEach(id -> continuations.drop(vat, id));
            return true;
        }
        long[] objects = heap.objects(vat, 0, STEP_ROWS);
        for (long object : objects) {
            if (heap.removeRows(vat, object)) {
                return true;
            }
            heap.removeState(vat, object);
        }
        if (objects.length > 0) {
            return true;
        }
        long[] names = protocol.clists.names(vat, 0, STEP_ROWS);
        Arrays.stream(names).forEach(name -> protocol.retirement.abandon(vat, name, isSession));
        return names.length > 0;
    }
}
