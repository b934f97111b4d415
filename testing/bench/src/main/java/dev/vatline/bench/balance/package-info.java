/**
 * Measures how the cluster moves load away from a slow node, out of a crowded kernel and onto new nodes.
 *
 * <p>Always true here: it goes by the nodes' turns and processor time, and not by the measurements that the balancer uses.
 */
package dev.vatline.bench.balance;
