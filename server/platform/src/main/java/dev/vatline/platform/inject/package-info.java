/**
 * Delay, loss and partitions for real connections on one machine.
 *
 * <p>Always true here: only the side that dials applies the conditions, beneath TLS, so nothing above the socket can tell them
 * from a real network.
 */
package dev.vatline.platform.inject;
