/** The simulated network, with its delays, losses and partitions. */
package dev.vatline.simulator.network;
