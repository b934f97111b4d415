package dev.vatline.simulator.bank;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import java.time.Duration;

/** An {@link Account} in a vat of its own. */
public final class Ledger extends Durable<LedgerSteps> implements Account, LedgerSteps {
    private long balance;

    public Ledger(long balance) {
        this.balance = balance;
    }

    @Override
    public Promise<Long> deposit(long cents) {
        balance += cents;
        return balance();
    }

    @Override
    public Promise<Long> pay(Account payee, long cents) {
        if (cents > balance) {
            throw new Refusal("insufficient funds");
        }
        balance -= cents;
        return payee.deposit(cents);
    }

    @Override
    public Promise<Long> order(Account payer, Account payee, long cents) {
        return payer.pay(payee, cents);
    }

    @Override
    public void payEvery(Duration interval, Account payee, long cents) {
        if (interval.compareTo(Duration.ofMinutes(1)) < 0) {
            throw new Refusal("a standing order pays at most once a minute");
        }
        after(interval).fallDue(interval, payee, cents);
    }

    @Override
    public void fallDue(Duration interval, Account payee, long cents) {
        pay(payee, cents);
        payEvery(interval, payee, cents);
    }

    @Override
    public Promise<Long> balance() {
        return Promise.of(balance);
    }
}
