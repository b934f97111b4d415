/**
 * The kernel's state as tables of rows, and the batch of changes that each seal takes from them. {@link dev.vatline.kernel.store.Space} is the schema.
 *
 * <ul>
 *   <li>Serial numbers and the time never go back in one history of commits. A kernel that may have lost commits skips ahead.
 *   <li>A space has at most one table, and a value that was taken from a table is not used after the next flush.
 *   <li>A blob is kept while a row mentions it. Counters of rows commit with the rows that they count.
 *   <li>A space that a cluster version lacks stays empty at that version.
 * </ul>
 */
package dev.vatline.kernel.store;
