package dev.vatline.runtime.service;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.values.Packed;
import dev.vatline.values.service.ServiceInfo;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk;
import java.util.List;

/** The first object of a service's vat. Only hosts and the vat's other objects ever hold it. */
public interface Service extends Remote {
    /** What a {@link Lane} is exported as. */
    interface AnyMethod extends Remote {}

    Remote lane(String lane);

    WorkerDesk join();

    Promise<Void> configure(ServicePolicy policy);

    Promise<ServiceInfo> describe();

    /** From a {@link Lane}. */
    void accept(String lane, Packed message, Resolver<Object> answer);

    /** From a {@link Desk}. */
    Promise<WorkerDesk.Batch> exchange(long worker, List<WorkerDesk.Report> reports, int room, boolean posts);
}
