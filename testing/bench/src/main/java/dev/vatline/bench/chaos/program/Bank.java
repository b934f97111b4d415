package dev.vatline.bench.chaos.program;

import dev.vatline.api.Promise;
import java.util.List;
import java.util.Map;

/** Opens accounts, and refers callers to other banks. */
public interface Bank extends Witness {
    Promise<Void> connect(Map<String, Bank> neighbours);

    /** A page of its accounts, in the order of their opening. */
    Promise<List<Account>> accounts(long first);

    Bank via(String message, String neighbour);

    Account open(String message, String account);

    Account find(String message, String account);

    /** A promise that a later {@link #open} resolves. */
    Account whenOpened(String message, String account);

    /** Changes the bank's state, and then throws with the message's name as its text. */
    Account refuse(String message);
}
