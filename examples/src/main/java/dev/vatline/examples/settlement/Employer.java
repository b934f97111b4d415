package dev.vatline.examples.settlement;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;

/** Pays everyone the same wage, from one account. */
public final class Employer extends Durable<Void> implements Payroll {
    private final Account funds;
    private final long wageCents;

    public Employer(Account funds, long wageCents) {
        this.funds = funds;
        this.wageCents = wageCents;
    }

    @Override
    public Promise<Long> payWage(Account employee) {
        return funds.pay(employee, wageCents);
    }
}
