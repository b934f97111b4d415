package dev.vatline.bench.chain;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** One vat of the benchmark: an account, and a hop for chains. Each call carries an id, which goes into a checksum. */
interface Station extends Remote {
    /** Looks up its links, and makes the desk that will send its share of the load to these accounts. */
    Desk open(List<Integer> accounts);

    /** One hop: returns the station at the other end of a link. */
    Station next(long id, int step, int link);

    Promise<Integer> number();

    /** Returns the id. */
    Promise<Long> deposit(long id);

    /** Always refused. */
    Promise<Long> overdraw(long id);

    Promise<Long> reserve(long id);

    /** Refused unless the reservation with this id came first. */
    Promise<Long> settle(long id);

    /** Settles a reservation on an account that the caller hands over. */
    Promise<Long> settleAt(Station account, long id);

    /** Answers with the id after this long. */
    Promise<Long> hold(long id, long millis);

    /** Answers every hold now. */
    Promise<Void> releaseAll();

    Promise<Ledger> ledger();
}
