/**
 * The audit's own cluster of real processes, and its faults.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>The cluster is run only through the launcher, as a user would run it.
 *   <li>Every wait has an end.
 * </ul>
 */
package dev.vatline.audit.cluster;
