package dev.vatline.examples.reservation;

import dev.vatline.api.Promise;

/** What a {@link ReviewingBank} goes on with later. */
interface ReviewingSteps {
    Promise<Void> agree(long payment, long cents);
}
