/**
 * One process of a cluster. {@link dev.vatline.node.Node} puts together the packages below this one, and none of them knows of it.
 *
 * <p>Always true here: a node gets its loops, disks and connections from its environment, so the same code runs in production
 * and in the simulator.
 */
package dev.vatline.node;
