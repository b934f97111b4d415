/** A simulated machine's processor, clock and disk. */
package dev.vatline.simulator.machine;
