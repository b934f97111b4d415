/**
 * Measures how many calls a second one pair of nodes carries.
 *
 * <p>Always true here: each call's target follows from a seed, so every counter's final count is checked.
 */
package dev.vatline.bench.calls;
