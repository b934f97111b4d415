package dev.vatline.examples.reservation;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import java.time.Duration;

/** Takes its time over each payment, and declines those above its limit. */
public final class ReviewingBank extends Durable<ReviewingSteps> implements Payee, ReviewingSteps {
    private final Table<Long, Long> agreed = table();
    private final long limitCents;
    private final Duration reviewTime;
    private long received;
    private long expected;

    public ReviewingBank(long limitCents, Duration reviewTime) {
        this.limitCents = limitCents;
        this.reviewTime = reviewTime;
    }

    @Override
    public Promise<Void> ask(long payment, long cents) {
        if (cents > limitCents) {
            throw new Refusal(cents + " cents is above the limit of " + limitCents);
        }
        return after(reviewTime).agree(payment, cents);
    }

    @Override
    public Promise<Void> agree(long payment, long cents) {
        agreed.put(payment, cents);
        expected += cents;
        return Promise.done();
    }

    @Override
    public Promise<Void> settle(long payment) {
        received += withdraw(payment);
        return Promise.done();
    }

    @Override
    public void cancel(long payment) {
        withdraw(payment);
    }

    private long withdraw(long payment) {
        Long cents = agreed.get(payment);
        if (cents == null) {
            throw new Refusal("payment " + payment + " is not expected");
        }
        agreed.remove(payment);
        expected -= cents;
        return cents;
    }

    @Override
    public Promise<Takings> takings() {
        return Promise.of(new Takings(received, expected));
    }
}
