/**
 * A cluster of real processes on one machine.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>Nodes listen only on loopback.
 *   <li>A process counts as a node only if its id is the recorded one and its command line names that node's configuration.
 *   <li>Real delay and loss stay inside a network namespace that was made for them.
 * </ul>
 */
package dev.vatline.cluster;
