/**
 * The workers with which a node posts services' calls to their HTTP addresses.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A post keeps nothing that its service does not have, so a crash costs only another attempt.
 *   <li>The memory of replies is bounded for the whole node. One that has no room waits in a file.
 * </ul>
 */
package dev.vatline.gateway.post;
