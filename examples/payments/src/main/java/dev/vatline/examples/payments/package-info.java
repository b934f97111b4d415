/**
 * A payment hub that reads signed JSON and XML orders with ordinary libraries, saves their types, and logs.
 *
 * <p>Always true here: every change to a balance is posted in the turn that makes it, and each posting is written to the
 * database once.
 */
package dev.vatline.examples.payments;
