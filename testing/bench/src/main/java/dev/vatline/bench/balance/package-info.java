/** Measures how the cluster moves load away from a slow node, out of a crowded kernel and onto new nodes. */
package dev.vatline.bench.balance;
