/**
 * Seeded runs of random programs under random faults.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A setting decides a whole run, and every run heals before it is judged.
 *   <li>Each seal of a recorded kernel must pass {@link dev.vatline.kernel.host.SealCheck}.
 * </ul>
 */
package dev.vatline.simulator.random;
