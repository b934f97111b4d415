/**
 * A simulated machine's processor, clock and disk.
 *
 * <p>Always true here: a disk outlives its processes, and a loss of power may keep any part of what was not synced.
 */
package dev.vatline.simulator.machine;
