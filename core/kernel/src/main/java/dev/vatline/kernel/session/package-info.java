/**
 * Clients' sessions. Each is a vat whose turns run outside the cluster.
 *
 * <ul>
 *   <li>A client's requests are applied in order and once. One incarnation of a session is attached at a time.
 *   <li>An event is kept until the client has acknowledged it.
 *   <li>A client can name only what its session holds, or what it makes from its own leases. So nothing that it sends can stop the kernel.
 * </ul>
 */
package dev.vatline.kernel.session;
