/**
 * Checks a record of sends and deliveries against the protocol's promises. It shares no code with the kernel.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>It sees only what programs did and saw, and knows nothing of kernels, fences or paths.
 *   <li>A turn that was lost in a crash is no part of a history.
 * </ul>
 */
package dev.vatline.oracle;
