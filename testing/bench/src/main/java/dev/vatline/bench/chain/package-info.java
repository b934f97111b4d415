/**
 * Times ten-hop chains against their floor, alone or under the peak load.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A chain is timed from its scheduled start, and every answer is checked.
 *   <li>The plan is all arithmetic, so every generator and station works out the same paths.
 * </ul>
 */
package dev.vatline.bench.chain;
