/**
 * A node's replicas, and the kernel or the map's leader that runs on each while it leads.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A kernel runs only while its replica leads, and a new leader opens it afresh from the rows.
 *   <li>A kernel that throws is dropped with its unsealed batch, and starts again from its last commit.
 *   <li>A kernel that is known to have lost commits does not serve until an operator has decided.
 * </ul>
 */
package dev.vatline.node.replica;
