/**
 * The commands for certificates and for the local cluster.
 *
 * <p>Always true here: the local cluster listens only on loopback, and its faults touch only its own processes and connections.
 */
package dev.vatline.cli.cluster;
