package dev.vatline.kernel.host;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Lineage;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.session.OpenCalls;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.vat.CutWaits;
import dev.vatline.kernel.vat.ObjectThrottle;
import dev.vatline.kernel.vat.Parking;
import dev.vatline.kernel.vat.Vats;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Breaks a promise for an operator, at the one row that all its holders hear from.
 *
 * <p>A result cannot be broken at its place. Its call carries a watcher, so the caller would get the real answer while
 * other holders got the failure. The call loses its reply instead, and that reply fails. The call stays in its queue, so
 * the order of calls is kept, and the failure never says that it did not run.
 */
public final class Breaking {
    private record Done(long name, String reason) {}

    private final Table<Done> last;
    private final Vats vats;
    private final ObjectThrottle pacing;
    private final Parking parking;
    private final OpenCalls openCalls;
    private final CutWaits cutWaits;
    private final Protocol protocol;

    Breaking(
            Store store,
            Vats vats,
            ObjectThrottle pacing,
            Parking parking,
            OpenCalls openCalls,
            CutWaits cutWaits,
            Protocol protocol) {
        last = store.table(
                Space.LAST_BREAK,
                (done, out) -> out.name(done.name).text(done.reason),
                in -> new Done(in.name(), in.text()));
        this.vats = vats;
        this.pacing = pacing;
        this.parking = parking;
        this.openCalls = openCalls;
        this.cutWaits = cutWaits;
        this.protocol = protocol;
    }

    /** Returns false, and changes nothing, if that row does not decide the promise. */
    public boolean apply(Breakage order) {
        boolean isBroken = breakAtRow(order);
        if (isBroken) {
            last.put(0, 0, new Done(order.name(), order.reason()));
        }
        return isBroken;
    }

    public boolean isLast(Breakage order) {
        return new Done(order.name(), order.reason()).equals(last.peek(0, 0));
    }

    private boolean breakAtRow(Breakage order) {
        Outcome.Failure failure = Errors.brokenByOperator(order.reason());
        if (order.space() == Space.PLACES) {
            return protocol.places.breakWith(order.name(), failure);
        } else if (order.space() == Space.CONTINUATIONS) {
            return cutWaits.runOld(order.owner(), order.index());
        }
        List<Reply> taken = new ArrayList<>();
        UnaryOperator<Call> strip = call -> {
            Reply reply = call.reply();
            if (!Names.isPromise(order.name())
                    || !(reply.place() == order.name()
                            || (reply.watcher() != null && reply.watcher().ticket() == order.name()))) {
                return call;
            }
            taken.add(reply);
            return new Call(
                    call.target(), call.via(), call.tag(), Lineage.NONE, call.steps(), Reply.NONE, call.context());
        };
        switch (order.space()) {
            case HELD -> protocol.places.replaceHeld(order.owner(), order.index(), strip);
            case INBOXES ->
                vats.inboxes.replace(
                        order.owner(),
                        order.index(),
                        mail -> mail instanceof Mail.Delivery(Call call) ? new Mail.Delivery(strip.apply(call)) : mail);
            case PACED_CALLS -> pacing.calls.replace(order.owner(), order.index(), strip);
            case STALLED_CALLS -> parking.calls.replace(order.owner(), order.index(), strip);
            case OPEN_CALLS -> openCalls.replace(order.owner(), order.index(), strip);
            default -> {}
        }
        taken.forEach(reply -> protocol.replies.fail(reply, failure));
        return !taken.isEmpty();
    }
}
