/**
 * The test kit: a whole cluster on a simulated clock, network and disk.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A world runs in the calling thread, and a seed reproduces it exactly.
 *   <li>Only the clock, the network and the disks are simulated. All else is the production code.
 * </ul>
 */
package dev.vatline.simulator;
