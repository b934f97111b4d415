/**
 * The clients of a chaos run, and the check of what they saw.
 *
 * <p>Always true here: jobs start on a schedule that does not wait for their results, and each call is recorded at both ends.
 */
package dev.vatline.bench.chaos.load;
