/**
 * All that is known of earlier releases' formats. {@link dev.vatline.node.migration.Migrations} lists the steps that bring their
 * data to this release's, so that other code reads one format.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A step commits together with its position, so none is lost or repeated, whoever leads next.
 *   <li>A migration's number is its place in its list, so new ones go only at the end.
 *   <li>Data that cannot be migrated is refused, and left as it is.
 * </ul>
 */
package dev.vatline.node.migration;
