package dev.vatline.simulator.recovery;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** One kernel's vat. It makes deposits at the hot branch and at its partners, on a schedule that nothing slows. */
interface Branch extends Remote {
    /** What a branch has sent. A deposit that was lost, repeated or out of order is wrong. */
    record Books(long open, long wrong) {}

    Promise<Void> meet(Branch hot, List<Branch> partners);

    /** Opens a connection, so that no timed request waits for one. */
    void greet();

    void start(double hotPerSecond, double othersPerSecond);

    Promise<Books> stop();

    /** Takes the next deposit of one sender, and returns its number. */
    Promise<Long> deposit(int sender, long number);

    /** One hop of a chain. */
    Branch partner(int slot);

    /** Calls the hot branch, behind all the deposits that this one has sent there. */
    Promise<Integer> askHot();

    Promise<Integer> number();
}
