package dev.vatline.runtime.service;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.values.service.WorkerDesk;
import java.util.List;

/** What one worker holds. It can do nothing but serve, and only in its own name. */
final class Desk extends Durable<Void> implements WorkerDesk {
    private final Service service;
    private final long worker = uniqueId();

    Desk(Service service) {
        this.service = service;
    }

    @Override
    public Promise<WorkerDesk.Batch> exchange(List<WorkerDesk.Report> reports, int room, boolean posts) {
        renew(service);
        return service.exchange(worker, reports, room, posts);
    }
}
