package dev.vatline.simulator.branches;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Instant;
import java.util.List;

/** Leaves work unfinished. The folders of format 4 hold this package as a deployed program. */
public interface Branch extends Remote {
    /** Answers with the number of lines so far. */
    Promise<Integer> note(String line);

    /** Notes the bank's answer when it comes. */
    void pay(Bank bank, String payment);

    /** A promise that only {@link #decide} resolves. */
    Branch undecided();

    void decide(Branch branch);

    /** Notes the line, and returns {@code next}. */
    Branch hop(String line, Branch next);

    /** Sends a chain to what {@code first} has not decided, and notes its result. */
    void tour(Branch first, Branch second);

    /** Its step is parked until then. */
    void openAt(Instant time);

    void remindAt(Instant time);

    Promise<List<String>> lines();
}
