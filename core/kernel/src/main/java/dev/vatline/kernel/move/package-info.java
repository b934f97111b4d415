/**
 * Moves a live vat to another kernel.
 *
 * <ul>
 *   <li>A vat takes turns in one kernel at most. Until its cut has come, its rows at the target are a copy that nothing acts on.
 *   <li>A move can be given up only before its vat has stopped, and then leaves the vat as it was.
 *   <li>The frames that carry a vat each follow the one before, and the cut is the last of them.
 *   <li>A vat's next move waits until its last one has settled.
 * </ul>
 */
package dev.vatline.kernel.move;
