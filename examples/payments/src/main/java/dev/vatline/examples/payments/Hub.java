package dev.vatline.examples.payments;

import dev.vatline.api.Promise;
import dev.vatline.api.Recorded;
import org.iban4j.Iban;
import org.joda.money.Money;

/** Keeps accounts, and pays between them. A large payment, or one that could not be screened, stays pending until it is approved. */
public interface Hub extends Postings {
    /** Where a payment is. */
    enum Status {
        SCREENING,
        PENDING,
        SETTLED,
        REJECTED
    }

    /** An order that was accepted. Its amount has left the payer's account, and returns if it is rejected. */
    record Payment(String reference, Iban from, Iban to, Money amount, Status status) {
        Payment with(Status next) {
            return new Payment(reference, from, to, amount, next);
        }
    }

    @Recorded
    Promise<Money> deposit(Iban account, Money amount);

    Promise<Money> balance(Iban account);

    /**
     * Takes an order in JSON or XML. Send its reference as the idempotency key, and its whole story has that key.
     *
     * @param signature the document's HMAC-SHA256, in hex
     */
    @Recorded
    Promise<Payment> submit(String document, String signature);

    /** A payment of a million or more stays pending until two holders have approved it. */
    @Recorded(key = Recorded.FIRST_ARGUMENT)
    Promise<Payment> approve(String reference);
}
