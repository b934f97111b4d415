/**
 * A reliable stream of frames to each kernel, and the gate where a frame waits for those that it follows.
 *
 * <ul>
 *   <li>A position is given to one frame at most. A frame is kept until its receiver has committed it, and is acted on once.
 *   <li>Every position up to the highest that has arrived is missing, skipped, parked or passed. Neither end of a link ever forgets a skip.
 *   <li>A frame leaves the gate only when all in its fence has passed or has been relayed the same way, or else as stranded. Order comes from fences, and never from links.
 *   <li>A peer that has had more than this kernel remembers sending stops this kernel.
 * </ul>
 */
package dev.vatline.kernel.link;
