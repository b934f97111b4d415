package dev.vatline.examples.payments;

import dev.vatline.api.Promise;

/** The steps of a {@link PaymentHub}. */
interface HubSteps {
    Promise<Hub.Payment> screened(Hub.Payment payment, Promise<Boolean> isClear);
}
