/**
 * What passes between the kernel and the code that runs a program's turn.
 *
 * <ul>
 *   <li>A turn changes nothing itself. It reads through its delivery, and returns acts for the kernel to apply.
 *   <li>A failure says that a call has not run only if that is certain.
 * </ul>
 */
package dev.vatline.kernel.turn;
