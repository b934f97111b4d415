package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Gate;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.turn.Errors;
import java.util.function.UnaryOperator;

/**
 * Sends on the frames for vats that are not here.
 *
 * <p>A frame for an object has not passed until it has passed at the object's home, wherever that is. So everything that
 * waits for a position, or forgets one, is as safe as if nothing moved.
 *
 * <p>Carol has moved from A to B. Ann's m1 and m2 come to A, and m2 follows m1. A relays m1, and at once relays m2 to follow
 * the relayed m1. Ann hears that they have passed only once B has told A, and she then learns that Carol is at B.
 */
record MovedVatRelay(int self, Gate gate, Protocol protocol, Relay relay) {
    /** Relays a frame that the gate has let go. A call must have been given its tickets and its result's place. */
    void relay(Envelope envelope, Frame arrived, int next) {
        long position = envelope.position();
        long earlier = earlier(envelope);
        long vat = protocol.exports.vatOf(envelope.frame());
        if (protocol.links.isAbandoned(next)) {
            if (arrived instanceof Call call) {
                protocol.replies.reject(call, Errors.abandoned(next));
            }
            if (!protocol.abandonments.isRepaired(next)) {
                gate.holdRelayed(
                        position, MoveFrame.objectOf(arrived), new MoveFrame.Relayed(next, Position.NONE, earlier));
                return;
            }
            // The vat may live on elsewhere, and then no later call must run in this one's
            // place.
            finish(position, earlier, new MoveFrame.Reached(Position.NONE, MoveFrame.objectOf(arrived), next, true));
            return;
        }

        long object = MoveFrame.objectOf(envelope.frame());
        long[] after = Fence.union(gate.relayedFence(envelope), protocol.homes.fenceOf(vat));
        UnaryOperator<Frame> detour = inner -> new MoveFrame.Detour(vat, position, false, inner);

        // A call may carry its own target, with its own position in that copy's fence.
        gate.holdRelayed(position, object, new MoveFrame.Relayed(next, Position.NONE, earlier));
        Frame frame = arrived;
        if (envelope.isStranded() && frame instanceof Call call) {
            // What follows it must still follow what it did.
            protocol.replies.reject(call, Errors.stranded());
            frame = new Frame.Count(call.target(), 0);
        }
        long onward = frame instanceof Call call
                ? relay.sendOn(call, next, after, carrier -> protocol.transit.move(call.steps(), carrier), detour)
                : protocol.links.post(next, after, true).fill(detour.apply(frame));
        gate.holdRelayed(position, object, new MoveFrame.Relayed(next, onward, earlier));
    }

    /** Follows a frame's passing here. If another kernel relayed it, that one is told. */
    void confirm(Envelope envelope) {
        if (envelope.frame() instanceof MoveFrame.Detour detour) {
            tell(
                    envelope.position(),
                    new MoveFrame.Reached(detour.position(), MoveFrame.objectOf(detour), self, envelope.isStranded()));
        }
    }

    void reached(MoveFrame.Reached reached) {
        if (!reached.isStranded() && reached.object() != Names.NONE) {
            protocol.homes.learn(reached.object(), reached.home());
        }
        if (reached.position() != Position.NONE) {
            finish(reached.position(), gate.endRelay(reached.position()).earlier(), reached);
        }
    }

    /** Strands a frame that was relayed to a kernel which has been given up. */
    void giveUp(long position) {
        MoveFrame.Relayed relayed = gate.endRelay(position);
        finish(position, relayed.earlier(), new MoveFrame.Reached(Position.NONE, Names.NONE, relayed.kernel(), true));
    }

    /** Sends on an answer whose copies have been admitted here. Answers keep no order. */
    void relay(long vat, Mail.Told told) {
        Envelope envelope = protocol.links.post(protocol.homes.kernelOf(vat), protocol.homes.fenceOf(vat), true);
        Answer answer = protocol.transit.move(told.answer(), Carrier.of(envelope));
        envelope.fill(new MoveFrame.Told(vat, told.promise(), told.ticket(), answer));
    }

    /** Tells one maker of a name that is gone, and returns false if there was none. */
    boolean forgetOne() {
        Long name = protocol.homes.takeGone();
        if (name != null) {
            protocol.links
                    .post(protocol.homes.keeperOf(name), Fence.NONE, false)
                    .fill(new MoveFrame.Forget(name));
        }
        return name != null;
    }

    /** Passes word of a detour's end back to the sender of the frame at a position. */
    private void finish(long position, long earlier, MoveFrame.Reached end) {
        if (end.isStranded()) {
            protocol.links.strand(position);
        }
        // A frame that was stranded here was relayed only to keep the order. Report it as stranded even if it passed
        // there.
        boolean isStranded = protocol.links.isKnownStranded(self, position);
        tell(position, new MoveFrame.Reached(earlier, end.object(), end.home(), isStranded));
        int sender = Position.sender(position);
        protocol.links.reportPassed(sender);
        if (sender == self) {
            protocol.retirement.noteOwnRelayEnded();
        }
    }

    private void tell(long position, MoveFrame.Reached reached) {
        if (reached.position() != Position.NONE || reached.object() != Names.NONE) {
            protocol.links.post(Position.sender(position), Fence.NONE, true).fill(reached);
        }
    }

    private static long earlier(Envelope envelope) {
        return envelope.frame() instanceof MoveFrame.Detour detour ? detour.position() : Position.NONE;
    }
}
