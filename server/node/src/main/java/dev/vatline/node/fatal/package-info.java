/**
 * How a node's process ends when it must, and how it tells which turn was to blame.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>After an error that nothing expected the process ends, since only its log and its peers can still be trusted.
 *   <li>No commit depends on the note of which turn was running. A power cut may lose it.
 * </ul>
 */
package dev.vatline.node.fatal;
