/**
 * Accounts, banks and a ledger, which pay each other through pipelined calls.
 *
 * <p>Always true here: a payment is refunded only if its failure shows that nothing was deposited. Otherwise its money is
 * booked as in doubt.
 */
package dev.vatline.examples.settlement;
