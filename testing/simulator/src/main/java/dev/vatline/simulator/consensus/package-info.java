/** Watches what replicas say to each other, to aim faults at delicate moments and to check Raft's promises. */
package dev.vatline.simulator.consensus;
