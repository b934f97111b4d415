/**
 * Writes each payment to an SQL database exactly once, through an object that a client publishes.
 *
 * <p>Always true here: the call to the archive is saved in the turn that makes the payment, and a repeat of it inserts nothing.
 */
package dev.vatline.examples.archive;
