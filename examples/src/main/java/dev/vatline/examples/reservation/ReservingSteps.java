package dev.vatline.examples.reservation;

import dev.vatline.api.Promise;

/** What a {@link ReservingBank} goes on with later. */
interface ReservingSteps {
    /** One payment under way. */
    record Reservation(long id, Payee payee, long cents) {}

    Promise<Payer.Verdict> decide(Reservation reservation, Promise<Void> answer);

    Promise<Payer.Verdict> confirm(Reservation reservation, Promise<Void> settled);

    void hearLate(Reservation reservation, Promise<Void> answer);
}
