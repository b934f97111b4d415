package dev.vatline.simulator.bank;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Duration;

/** A small program for the tests. Money is conserved only if every call runs exactly once. */
public interface Account extends Remote {
    Promise<Long> deposit(long cents);

    /** Debits this account, and gives the payee's new balance. */
    Promise<Long> pay(Account payee, long cents);

    /** Has another account pay a third. */
    Promise<Long> order(Account payer, Account payee, long cents);

    /** A standing order. */
    void payEvery(Duration interval, Account payee, long cents);

    Promise<Long> balance();
}
