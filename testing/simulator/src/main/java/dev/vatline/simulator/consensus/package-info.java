/**
 * Watches what replicas say to each other, to aim faults at delicate moments and to check Raft's promises.
 *
 * <p>Always true here: it judges by packets alone, so it cannot share a mistake with the state of a replica.
 */
package dev.vatline.simulator.consensus;
