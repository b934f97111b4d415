/**
 * Runs programs' turns for a kernel.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>One runtime serves all the kernels of a process, on any of their threads.
 *   <li>A turn reaches its kernel only through its delivery, and changes it only by the acts that it returns.
 * </ul>
 */
package dev.vatline.runtime;
