/**
 * The console, metrics and probes.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>The number of metrics depends on a node's replicas, and never on its vats or clients.
 *   <li>A diagnosis that reads rows runs only when it is asked for.
 * </ul>
 */
package dev.vatline.gateway.console;
