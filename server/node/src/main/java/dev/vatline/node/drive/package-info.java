/**
 * Runs a kernel on a loop: gives it packets and time, seals its batches and releases their output.
 *
 * <p>These are always true:
 *
 * <ul>
 *   <li>A packet leaves only after the batch that made it is sealed, and a sealed batch takes no more input. So a batch can
 *       depend only on batches that were sealed before it.
 *   <li>A client gets a packet only once its batch has committed, or a preview of what another kernel has committed.
 *   <li>Batches are released in the order of their seals, and none is released after the driver has stopped.
 *   <li>When a batch is sealed affects only speed.
 * </ul>
 */
package dev.vatline.node.drive;
