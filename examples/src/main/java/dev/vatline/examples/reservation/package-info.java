/**
 * Reserves money, and then settles or releases it.
 *
 * <p>Always true here: each payment that a payee has agreed to is settled or cancelled, and never both.
 */
package dev.vatline.examples.reservation;
