/**
 * A replica's rows: the layers in memory, the checkpoint beneath them, and the batches by which a log changes them.
 *
 * <p>What is always true:
 *
 * <ul>
 *   <li>A follower's rows are the committed batches up to some index, in order, without the void ones. That index is never
 *       past a tentative batch that is undecided. Only {@link dev.vatline.log.store.FinalBatches} says which those are.
 *   <li>A leader's rows also have its own batches, committed or not. When its leadership ends, it drops at least those that
 *       are not yet both committed and decided.
 *   <li>A checkpoint holds only batches that are committed and decided, and never ends among void ones. So it never has to
 *       go back, and a snapshot needs nothing from the log before it.
 *   <li>A frozen layer never changes, and holds exactly the batches up to its position.
 *   <li>A patch is made against the row that every replica has when it comes to that patch.
 * </ul>
 */
package dev.vatline.log.store;
