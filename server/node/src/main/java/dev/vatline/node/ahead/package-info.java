/**
 * Lets kernels of one region run ahead of commits that cross regions.
 *
 * <p>A leader sends a packet to a neighbour <em>early</em>, before its batch has committed. The receiver runs it, and its
 * own batch then <em>needs</em> the sender's. A batch is <em>stored</em> once its log has committed it. It is <em>final</em>
 * once it is stored, and all that it needs and all before it are final. It is <em>dead</em> if it never will be. Only what
 * is final leaves a region or reaches a client. So a stored batch is also final once all its <em>causes</em> are stored, which
 * are all that it needs, however indirectly. A replica goes by whichever it learns first.
 *
 * <p>A kernel that has run on a dead batch is dropped as at any change of leader. The next leader takes the dead batches back
 * before it opens the kernel. {@link dev.vatline.node.ahead.BatchLog} logs them so that it can.
 *
 * <p>What is always true:
 *
 * <ul>
 *   <li>No batch is both final and dead, unless an override has given up commits.
 *   <li>A batch needs only batches that were sealed before it, so no two wait for each other.
 *   <li>A term's final batches come before its dead ones, and a log's undecided batches are the last of one term.
 *   <li>A batch can be taken back until its leader, or a later one, has logged that it will not die.
 *   <li>From version 6, a client hears of a batch only once the leader's disk, or a majority's, shows that it is final.
 *   <li>Only a confirmed leader decides a need on a kernel that is gone. A follower goes by fates, and by its log.
 *   <li>The map answers for an abandoned kernel's batch only if it cannot have lost word of it, or an operator says to.
 *   <li>A leader that has heard of the map's doubt sends nothing early until it has ended that.
 *   <li>An early packet names the batch that made it, or a later one of the same term.
 *   <li>A leader sends early only under a flag that is final, and a successor that finds the flag tells the map first.
 * </ul>
 */
package dev.vatline.node.ahead;
