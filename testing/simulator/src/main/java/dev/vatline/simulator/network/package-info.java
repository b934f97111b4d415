/**
 * The simulated network, with its delays, losses and partitions.
 *
 * <p>Always true here: only packets between kernels and between replicas are ever really lost, repeated or reordered.
 */
package dev.vatline.simulator.network;
