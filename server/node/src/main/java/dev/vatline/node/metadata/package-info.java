/**
 * The metadata: the cluster's map and tokens, and how the first is made.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A version of the metadata never changes. Every node has a copy on disk, so no call waits for the keepers.
 *   <li>Every founder works out the same first version from the same configuration.
 *   <li>The cluster's version only rises, and only when an operator asks.
 * </ul>
 */
package dev.vatline.node.metadata;
