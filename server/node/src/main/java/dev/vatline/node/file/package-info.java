/**
 * Small files that a node keeps beside its replicas.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A file is written away from its loop, always with the latest contents, until that succeeds.
 *   <li>A file that is damaged counts as absent.
 * </ul>
 */
package dev.vatline.node.file;
