/**
 * Copying a running cluster, and founding another from the copy.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>No kernel's copy reflects a packet that its sender put out after its own cut.
 *   <li>Every replica has the same rows at a cut, so a reader can go on at any.
 *   <li>A restore that would be less safe than the cluster that was backed up is refused. An operator can only agree to give up
 *       a spread placement.
 * </ul>
 */
package dev.vatline.node.backup;
