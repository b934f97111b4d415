/**
 * How soon a busy cluster has its usual times again, after a fault that leaves it with a backlog.
 *
 * <p>Always true here: the peak load goes on through the fault, and chains are timed throughout.
 */
package dev.vatline.bench.recover;
