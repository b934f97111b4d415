package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Holds money. */
public interface Account extends Remote {
    Promise<Long> deposit(long cents);

    Promise<Long> pay(Account to, long cents);
}
