package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** Pays every teller a numbered payment in each round, on a timer, so that calls are always under way. */
public interface Teller extends Remote {
    /** A teller's totals, and what it received from each payer. */
    record Books(long cents, long rounds, long answers, List<List<Streak>> received) {}

    Promise<Void> meet(int self, List<Teller> all);

    void start();

    Promise<Void> stop();

    Promise<Void> receive(int payer, long number, long cents);

    Promise<Books> read();

    /** Each is a {@code uniqueId()}. */
    Promise<List<Long>> issue(int count);
}
