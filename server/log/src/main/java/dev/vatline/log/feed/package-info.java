/**
 * When a leader sends each follower its entries, and the snapshots for followers that need more than the log has.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>Nothing here can affect safety: it decides only when entries travel.
 *   <li>A snapshot is written into a checkpoint of its own, so one that is cut short leaves the replica's rows as they were.
 *   <li>A copy has about half a second's worth in flight, so however many share a link, they queue little in it.
 * </ul>
 */
package dev.vatline.log.feed;
