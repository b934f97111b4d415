/**
 * Raft assumes that a disk never forgets. These classes keep a replica whose disk may be old, empty or damaged from
 * breaking a promise that it has forgotten.
 *
 * <p>Always true here, while at most one disk is old:
 *
 * <ul>
 *   <li>A restarted replica neither votes nor acknowledges until it has heard another copy of every commit that it helped to make.
 *   <li>It then has the highest term that it heard, with its vote spent, and backs no log behind its floor.
 *   <li>Only a fixed group lets a replica in on the answers of a majority. Any other hears all who may vote, or a leader.
 *   <li>A floor is never lowered below a known commit, except by an operator's override.
 *   <li>An empty or damaged disk is marked as impaired until it has reached its floor, and is no proof of what the group lacks.
 *   <li>An override goes on only with most of the replicas, so two sides of a cut cannot both go on.
 * </ul>
 */
package dev.vatline.log.rejoin;
