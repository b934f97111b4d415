package dev.vatline.kernel.order;

import static dev.vatline.wire.session.Fingerprint.mix;

import dev.vatline.base.CallId;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Context;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.wire.Value;

/**
 * Names each call from cluster version 4 after the place where the raise found it, as it leaves that place. A later backup has either
 * the place or the id, so a restore gives the same one. See journal/design/ids-across-restores.md.
 *
 * @param space where the calls wait
 */
public record LateIds(Store store, Space space) {
    /** A larger message may have to be fetched. */
    private static final int MOST_HASHED_BYTES = 1024;

    public Mail nameMail(long owner, long index, Mail mail) {
        return mail instanceof Mail.Delivery(Call call) && isDue(call)
                ? new Mail.Delivery(name(owner, index, call))
                : mail;
    }

    Frame nameFrame(long owner, long index, Frame frame) {
        if (frame instanceof Call call) {
            return name(owner, index, call);
        }
        return frame instanceof MoveFrame.Queued(byte[] key, Call call)
                ? new MoveFrame.Queued(key, name(owner, index, call))
                : frame;
    }

    public Call name(long owner, long index, Call call) {
        if (!isDue(call)) {
            return call;
        }
        long place = mix(mix(mix(store.raiseBits(), space.code()), owner), index);
        var id = new CallId(
                mix(place, contentOf(call)), Names.of(store.kernel(), Names.FIRST_SERIAL, Names.Kind.RECORD));
        Context old = call.context();
        var context =
                new Context(old.trace(), old.grant(), old.charge(), id, old.requester(), old.sender(), old.stamp());
        return new Call(call.target(), call.via(), call.tag(), call.lineage(), call.steps(), call.reply(), context);
    }

    private boolean isDue(Call call) {
        return call.context().id() == null && store.raiseBits() != 0;
    }

    /** A sender that a backup caught before its own raise can use a position again, for another call. */
    private static long contentOf(Call call) {
        Value message = call.steps().first().value();
        return mix(
                call.target(),
                message.contentBytes() <= MOST_HASHED_BYTES ? message.hashCode() : message.contentBytes());
    }
}
