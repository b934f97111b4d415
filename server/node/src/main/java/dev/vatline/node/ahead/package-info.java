/**
 * Lets kernels of one region run ahead of commits that cross regions.
 *
 * <p>A leader sends a packet to a neighbour <em>early</em>, before its batch has committed. The receiver runs it, and its
 * own batch then <em>needs</em> the sender's. A batch is <em>stored</em> once its log has committed it. It is <em>final</em>
 * once it is stored, and all that it needs and all before it are final. It is <em>dead</em> if it never will be. Only what
 * is final leaves a region or reaches a client.
 *
 * <p>The log knows nothing of this. A batch that may die carries a row that says how to undo it. A kernel that has run on
 * a dead batch is dropped as at any change of leader, and the next leader undoes the dead batches before it opens the kernel.
 */
package dev.vatline.node.ahead;
