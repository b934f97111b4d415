package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Parcel;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.link.Position;
import dev.vatline.wire.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;

/**
 * The frames from a vat's old kernel to its new one. Each follows the one before it, so each method takes the last one's
 * position and returns the new last one's.
 *
 * <p>A waiting call cannot be copied as a row: its result has a place here, and its promises are watched for this kernel.
 * It is forwarded instead. Answers that its promises already have go in frames of their own, so that no call grows too large.
 */
public final class Handover {
    private final Links links;
    private final Homes homes;
    private final Transit transit;
    private final Relay relay;
    private final Deque<MoveFrame.Answered> answered = new ArrayDeque<>();
    private final Deque<Envelope> forAnswers = new ArrayDeque<>();

    Handover(Links links, Homes homes, Transit transit, Relay relay) {
        this.links = links;
        this.homes = homes;
        this.transit = transit;
        this.relay = relay;
    }

    /** Sends a frame toward a vat that is not here, in no order with others. */
    public void sendAfter(long vat, MoveFrame frame) {
        links.post(homes.kernelOf(vat), homes.fenceOf(vat), true).fill(frame);
    }

    /** Gives a kernel a hint of where objects are. */
    public void publish(int kernel, long[] objects, int home) {
        for (long object : objects) {
            links.post(kernel, Fence.NONE, false).fill(new MoveFrame.Reached(Position.NONE, object, home, false));
        }
    }

    /** The answers that would follow a waiting call. */
    public List<Answer> answersTo(Steps steps) {
        return steps.hasTickets()
                ? steps.toList().stream()
                        .flatMap(parcel -> transit.answersTo(parcel.copies()).stream())
                        .toList()
                : List.of();
    }

    /** The answers that would follow a waiting answer. */
    public List<Answer> answersTo(Answer answer) {
        return transit.answersTo(answer.copies());
    }

    public long send(int kernel, long last, MoveFrame frame) {
        return send(kernel, last, _ -> frame);
    }

    /** {@code isFirstAdopted} says that the vat already has the references in the first message of the call. */
    public long send(int kernel, long last, byte[] key, Call call, boolean isFirstAdopted) {
        long position = relay.sendOn(
                call,
                kernel,
                Fence.of(last),
                carrier -> pack(
                        call.steps(),
                        isFirstAdopted,
                        postBehind(carrier, answersTo(call.steps()).size())),
                frame -> new MoveFrame.Queued(key, frame));
        return sendAnswered(position);
    }

    public long send(int kernel, long last, byte[] key, Mail.Told told) {
        long position = send(
                kernel,
                last,
                carrier -> new MoveFrame.Queued(
                        key,
                        new MoveFrame.Told(
                                Names.NONE,
                                told.promise(),
                                told.ticket(),
                                pack(
                                        told.answer(),
                                        postBehind(
                                                carrier,
                                                answersTo(told.answer()).size())))));
        return sendAnswered(position);
    }

    private long send(int kernel, long last, Function<Carrier, Frame> frame) {
        Envelope envelope = links.post(kernel, Fence.of(last), true);
        return envelope.fill(frame.apply(Carrier.of(envelope)));
    }

    /** Posts the frames for a message's answers, and returns the last. New answers follow that, or they would take the others' room. */
    private Carrier postBehind(Carrier message, int answers) {
        Carrier last = message;
        for (int i = 0; i < answers; i++) {
            forAnswers.add(links.post(last.kernel(), Fence.of(last.position()), true));
            last = Carrier.of(forAnswers.getLast());
        }
        return last;
    }

    private long sendAnswered(long message) {
        if (forAnswers.isEmpty()) {
            return message;
        }
        Carrier last = Carrier.of(forAnswers.getLast());
        while (!forAnswers.isEmpty()) {
            MoveFrame.Answered next = answered.remove();
            forAnswers.remove().fill(new MoveFrame.Answered(next.ticket(), pack(next.answer(), last)));
        }
        return last.position();
    }

    private Steps pack(Steps steps, boolean isFirstAdopted, Carrier carrier) {
        List<Parcel> parcels = new ArrayList<>();
        for (Parcel parcel : steps.toList()) {
            List<Copy> copies = isFirstAdopted && parcels.isEmpty()
                    ? parcel.copies().stream().map(Handover::withoutTicket).toList()
                    : pack(parcel.copies(), carrier);
            parcels.add(new Parcel(parcel.value(), copies));
        }
        return Steps.of(parcels);
    }

    private Answer pack(Answer answer, Carrier carrier) {
        return new Answer(answer.outcome(), pack(answer.copies(), carrier), answer.via());
    }

    private List<Copy> pack(List<Copy> copies, Carrier carrier) {
        List<Copy> packed = new ArrayList<>(copies.size());
        for (Copy copy : transit.steered(copies)) {
            if (!(copy instanceof Copy.OfPromise promise)) {
                packed.add(copy);
            } else if (transit.take(promise.ticket()) instanceof Ticket.Answered(Answer answer)) {
                answered.add(new MoveFrame.Answered(promise.ticket(), answer));
                packed.add(copy);
            } else {
                packed.add(transit.move(promise, carrier));
            }
        }
        return packed;
    }

    /** Nothing reads a copy that has been adopted, but a message must have one for each name. */
    private static Copy withoutTicket(Copy copy) {
        return copy instanceof Copy.OfPromise ? new Copy.Settled(copy.name(), Via.NONE, Outcome.Data.NOTHING) : copy;
    }
}
