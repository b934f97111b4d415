/**
 * Certificates, their authority and TLS.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>Nodes and clients trust the cluster's authorities and nothing else, and no node needs an authority's key.
 *   <li>A certificate names a node and not a host.
 *   <li>Files that are half replaced, or wrong, change nothing.
 * </ul>
 */
package dev.vatline.platform.tls;
