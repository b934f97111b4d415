/**
 * Clients' connections to a node, from their hello to the kernel that has their session.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A connection reaches a kernel only after its token has been accepted.
 *   <li>Whatever a client does wrong closes its own connection, and touches no other.
 * </ul>
 */
package dev.vatline.node.client;
