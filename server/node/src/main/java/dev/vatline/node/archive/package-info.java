/**
 * Continuous backup. An {@link dev.vatline.node.archive.Archiver} runs outside the nodes, and copies their logs to a store.
 *
 * <p>These are always true:
 *
 * <ul>
 *   <li>No node waits for an archiver or a store, and none keeps more than a fixed length of log for one.
 *   <li>An archive has only final batches, and each kernel's follow one another with none left out.
 *   <li>A cut's object is stored after all that it needs, and deleted before any of that. It has the digests of all of it.
 *   <li>Cuts are named by the cluster's time, in the order in which they were made. Only later cuts make one old enough to delete.
 *   <li>An object's name is never used for other contents.
 * </ul>
 */
package dev.vatline.node.archive;
