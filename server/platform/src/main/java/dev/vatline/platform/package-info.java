/**
 * Loops and connections, as the narrow interfaces that real and simulated machines both offer.
 *
 * <p>Always true here: each piece of state belongs to one loop, and other threads may only give that loop a task.
 */
package dev.vatline.platform;
