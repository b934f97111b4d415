/**
 * The record of what clients sent and got, and the checks of it against each promise.
 *
 * <p>Always true here: a claim with no cases fails.
 */
package dev.vatline.audit.check;
