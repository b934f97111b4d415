/**
 * What a client and a node say to each other around a session: the greeting, and the cluster's map.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>Until its token is accepted, a connection may carry only a small greeting.
 *   <li>The map says which nodes hold a kernel, and never which one leads.
 * </ul>
 */
package dev.vatline.platform.wire;
