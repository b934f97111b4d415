/**
 * All that is known of earlier releases' formats. {@link dev.vatline.node.migration.Migrations} lists the steps that bring their
 * data to this release's, so that other code reads one format.
 */
package dev.vatline.node.migration;
