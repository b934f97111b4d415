package dev.vatline.examples.settlement;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Pays wages. It knows no bank and no names: it can reach only the accounts that it is handed. */
public interface Payroll extends Remote {
    /** Pays one wage into an account, and answers with the funds that are left. */
    Promise<Long> payWage(Account employee);
}
