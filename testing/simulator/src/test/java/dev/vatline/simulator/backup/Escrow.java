package dev.vatline.simulator.backup;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.simulator.bank.Account;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Holds a payment on a promise for its payee. */
interface Escrow extends Remote {
    Promise<Void> hold(Account payer, long cents);

    Promise<Void> release(Account payee);

    /** Its vat. */
    final class Saved extends Durable<Void> implements Escrow {
        private @Nullable Resolver<Account> resolver;

        @Override
        public Promise<Void> hold(Account payer, long cents) {
            Deferred<Account> payee = newPromise();
            resolver = payee.resolver();
            var _ = payer.pay(payee.promise().as(Account.class), cents);
            return Promise.done();
        }

        @Override
        public Promise<Void> release(Account payee) {
            Objects.requireNonNull(resolver).resolve(payee);
            resolver = null;
            return Promise.done();
        }
    }
}
