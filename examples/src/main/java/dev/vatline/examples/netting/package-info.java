/**
 * Nets many payments into a few.
 *
 * <p>Always true here: a turn nets at most one page, so payments get their turns in between.
 */
package dev.vatline.examples.netting;
