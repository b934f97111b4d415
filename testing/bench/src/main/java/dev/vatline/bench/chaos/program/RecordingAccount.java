package dev.vatline.bench.chaos.program;

import dev.vatline.api.Promise;
import dev.vatline.bench.chaos.program.Sighting.Kind;

final class RecordingAccount extends Recording<AccountSteps> implements Account, AccountSteps {
    RecordingAccount(String name) {
        super(name);
    }

    @Override
    public Promise<Long> deposit(String message, long amount) {
        cents += amount;
        saw(Kind.CREDITED, message, "", cents);
        return Promise.of(cents);
    }

    @Override
    public Promise<Long> pay(String message, String payeeName, Account payee, long amount) {
        cents -= amount;
        saw(Kind.PAID, message, payeeName, 0);
        Promise<Long> paid = payee.deposit(Account.depositOf(message), amount);
        return after(paid).settle(message, paid);
    }

    @Override
    public Promise<Long> settle(String message, Promise<Long> paid) {
        if (paid.succeeded()) {
            saw(Kind.SETTLED, message, "", paid.get());
            return Promise.of(paid.get());
        }
        saw(Kind.FAILED_TO_SETTLE, message, String.valueOf(paid.failure().orElse(null)), 0);
        return paid;
    }
}
