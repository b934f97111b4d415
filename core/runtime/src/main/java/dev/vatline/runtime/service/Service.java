package dev.vatline.runtime.service;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.api.SavedAs;
import dev.vatline.values.Packed;
import dev.vatline.values.service.ServiceInfo;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The first object of a service's vat. Only hosts and the vat's other objects ever hold it. */
public interface Service extends Remote {
    /** The details of a batch's failure if the service gave it back before its policy would, as it does to have a smaller one. */
    String GIVEN_BACK = "given back";

    /** What a {@link Lane} is exported as. */
    interface AnyMethod extends Remote {
        /** No Java method has this name, so no call for a worker is taken for it. */
        String BREAK = "service.break";

        String JOIN_KIN = "service.joinKin";

        /** From the queue, which has refused one of its calls. */
        @SavedAs(BREAK)
        void breakOff();

        /** From the queue, at the raise to cluster version 7. The result is empty if the object was made with its kin. */
        @SavedAs(JOIN_KIN)
        Promise<Optional<OldLanePage.OldLane>> joinKinLate();
    }

    /**
     * Where a call has come from.
     *
     * @param caller its vat or session, or zero if it has not said. See {@link dev.vatline.kernel.frame.Sender}.
     * @param made the queue's number when the {@link Lane} was made, or zero if that was before cluster version 6
     */
    record Origin(String lane, long caller, boolean followsUnnamed, long made) {}

    Remote lane(String lane);

    WorkerDesk join();

    Promise<Void> configure(ServicePolicy policy);

    /** It also lets the service notice a move. */
    Promise<ServiceInfo> describe();

    /** Only a call that was saved at cluster version 4 comes here. */
    void accept(String lane, Packed message, Resolver<Object> answer);

    /** From a {@link Lane}, which a refusal breaks. */
    void acceptFrom(AnyMethod source, String lane, UUID key, Packed message, Resolver<Object> answer);

    /** The same, from cluster version 6 on. */
    void acceptUntil(
            AnyMethod source, Origin origin, UUID key, Packed message, Resolver<Object> answer, long deadlineMillis);

    /** From a {@link Lane} that has refused a call itself, since it is broken. From cluster version 6 on. */
    void hasRefused(Origin origin);

    /** From a {@link Lane}, behind a call that could be lost on its way. The result is this object, or broken if that call was. */
    Service receipt();

    /** The same, for a {@link Lane} that joins its kin. The result also waits for their latest receipt. From cluster version 7 on. */
    Service receiptBehind(Service other);

    /** From a host, at the raise to cluster version 7. Each object in the page has joined its lane's chain of receipts. */
    Promise<OldLanePage> oldLanes(long afterObject);

    /** From a {@link Lane}, behind the calls that it has passed on. It names the vat that made them, or is empty. From cluster version 6 on. */
    Promise<Void> flush(AnyMethod source, Origin origin, String caller);

    /** From a {@link Lane} whose receipt has failed. Its kin find that receipt for as long as it is held. From cluster version 6 on. */
    void keepLost(AnyMethod source, String lane);

    /** From a {@link Lane} that has broken, behind the last call that it passed on. */
    void hasBroken(long source);

    /** From a {@link Desk}. */
    Promise<WorkerDesk.Batch> exchange(long worker, List<WorkerDesk.Report> reports, int room, boolean posts);

    /** From a host, which has one call at a time in its lane. From cluster version 6 on. */
    Promise<Object> offer(String lane, Packed message);

    /** From a host, whose batch in that lane is no longer wanted. From cluster version 7 on. */
    Promise<Void> withdraw(String lane);
}
