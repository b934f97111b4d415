package dev.vatline.examples.settlement;

import dev.vatline.api.Promise;

/** What a {@link Ledger} goes on with later. */
interface LedgerSteps {
    Promise<Long> conclude(long cents, Promise<Long> credit);
}
