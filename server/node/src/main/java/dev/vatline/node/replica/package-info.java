/** A node's replicas, and the kernel or the map's leader that runs on each while it leads. */
package dev.vatline.node.replica;
