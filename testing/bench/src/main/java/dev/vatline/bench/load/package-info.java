/**
 * What the benchmarks share: schedules, distributions and figures.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>An operation is timed from when it should have started, so a stall counts against all that it delays.
 *   <li>No wait for a result is endless.
 * </ul>
 */
package dev.vatline.bench.load;
