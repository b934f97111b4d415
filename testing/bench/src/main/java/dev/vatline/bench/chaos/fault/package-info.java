/**
 * The faults of a chaos run, and their schedule.
 *
 * <p>Always true here: the cluster recovers in full before the next fault, or the next set of faults that overlap.
 */
package dev.vatline.bench.chaos.fault;
