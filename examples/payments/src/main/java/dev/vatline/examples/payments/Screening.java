package dev.vatline.examples.payments;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** An outside service that checks the parties to a payment. */
public interface Screening extends Remote {
    /** Whether one account may pay the other. */
    Promise<Boolean> clear(String payer, String payee);
}
