package dev.vatline.simulator.random;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** A vat of a {@link TakeBackRun}. */
interface Courier extends Remote {
    /**
     * Sums of the stamps that one courier has sent to each other, and had from each, in their order.
     *
     * @param shown those that it has answered with
     */
    record Books(List<Long> sent, List<Long> received, List<Long> shown) {}

    Promise<Void> meet(List<Courier> all);

    /** Books a stamp, and passes a new one along the route. The last courier answers with its own. */
    Promise<Long> carry(int from, long stamp, List<Integer> route);

    Promise<Books> books();
}
