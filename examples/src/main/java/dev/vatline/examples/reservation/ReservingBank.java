package dev.vatline.examples.reservation;

import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import java.time.Duration;

/** Reserves funds, asks another bank, waits with a timeout, and then settles or releases. */
public final class ReservingBank extends Durable<ReservingSteps> implements Payer, ReservingSteps {
    private long available;
    private long reserved;
    private long lateAnswers;

    public ReservingBank(long capitalCents) {
        available = capitalCents;
    }

    @Override
    public Promise<Verdict> pay(Payee payee, long cents, Duration patience) {
        if (cents <= 0 || cents > available) {
            throw new Refusal("cannot reserve " + cents + " cents of " + available);
        }
        available -= cents;
        reserved += cents;
        Reservation reservation = new Reservation(uniqueId(), payee, cents);
        Promise<Void> answer = payee.ask(reservation.id(), cents);
        return within(patience, answer).decide(reservation, answer);
    }

    @Override
    public Promise<Verdict> decide(Reservation reservation, Promise<Void> answer) {
        if (answer.succeeded()) {
            Promise<Void> settled = reservation.payee().settle(reservation.id());
            return after(settled).confirm(reservation, settled);
        }
        if (answer.isSettled()) {
            return release(reservation, Verdict.DECLINED);
        }
        // A timeout cancels no call. The payee may yet agree, and would then expect the money for ever.
        after(answer).hearLate(reservation, answer);
        return release(reservation, Verdict.TIMED_OUT);
    }

    @Override
    public void hearLate(Reservation reservation, Promise<Void> answer) {
        if (answer.succeeded()) {
            reservation.payee().cancel(reservation.id());
            lateAnswers++;
        }
    }

    @Override
    public Promise<Verdict> confirm(Reservation reservation, Promise<Void> settled) {
        if (settled.succeeded()) {
            reserved -= reservation.cents();
            return Promise.of(Verdict.SETTLED);
        }
        Failure failure = settled.failure().orElseThrow();
        if (failure.certainty() == Failure.Certainty.NOT_RUN) {
            return release(reservation, Verdict.DECLINED);
        }
        // The payee may have the money, so it stays reserved and the caller hears why.
        throw failure;
    }

    private Promise<Verdict> release(Reservation reservation, Verdict verdict) {
        reserved -= reservation.cents();
        available += reservation.cents();
        return Promise.of(verdict);
    }

    @Override
    public Promise<Funds> funds() {
        return Promise.of(new Funds(available, reserved, lateAnswers));
    }
}
