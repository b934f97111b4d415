package dev.vatline.examples.settlement;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** One owner's money at one bank. Amounts are in cents. */
public interface Account extends Remote {
    /**
     * Where the account's money is.
     *
     * @param inFlight paid out, and not yet confirmed or refunded
     * @param inDoubt paid out by a transfer whose failure did not show whether the money arrived
     */
    record Position(long balance, long inFlight, long inDoubt) {
        public static final Position EMPTY = new Position(0, 0, 0);

        public Position plus(Position other) {
            return new Position(balance + other.balance, inFlight + other.inFlight, inDoubt + other.inDoubt);
        }
    }

    /** Adds money, and answers with the new balance. It throws {@link DepositRefused} if it has taken nothing. */
    Promise<Long> deposit(long cents);

    /**
     * Moves money to an account anywhere, which need not exist yet, and answers with the balance that is left. It fails
     * with {@code Refunded} if the money came back, and with {@code InDoubt} if nobody can tell where it is.
     */
    Promise<Long> pay(Account to, long cents);

    /** Refuses all later deposits. The balance can still be paid out. */
    Promise<Void> close();

    Promise<Position> position();

    /** The latest changes to the balance, oldest first. Money that went out is negative. */
    Promise<List<Long>> history(int limit);
}
