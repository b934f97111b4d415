/**
 * The commands that run a node, and that inspect or change a cluster.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A command changes a running cluster only by requests that a node checks against its token.
 *   <li>A token's secret is made here, and the cluster gets only its digest.
 * </ul>
 */
package dev.vatline.cli.admin;
