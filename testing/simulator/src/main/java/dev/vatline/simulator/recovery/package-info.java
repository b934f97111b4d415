/**
 * Scenarios in which machines have a finite processor, and a cluster must recover from a fault under load.
 *
 * <p>Always true here: the load follows a schedule that nothing slows.
 */
package dev.vatline.simulator.recovery;
