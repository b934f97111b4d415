package dev.vatline.audit.vats;

import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;

/** Pays as the manual says to, with a refund only if the deposit did not run. */
public final class Purse extends Durable<PurseSteps> implements Account, PurseSteps {
    private long balance;

    Purse(long cents) {
        balance = cents;
    }

    @Override
    public Promise<Long> deposit(long cents) {
        balance += cents;
        return Promise.of(balance);
    }

    @Override
    public Promise<Long> pay(Account to, long cents) {
        balance -= cents;
        Promise<Long> deposited = to.deposit(cents);
        if (balance < 0) {
            // Refusing this late makes the balances depend on the turn's being undone.
            throw new Refusal("overdrawn");
        }
        return after(deposited).settle(cents, deposited);
    }

    @Override
    public Promise<Long> settle(long cents, Promise<Long> deposited) {
        if (deposited
                .failure()
                .filter(failure -> failure.certainty() == Failure.Certainty.NOT_RUN)
                .isPresent()) {
            balance += cents;
        }
        return deposited;
    }
}
