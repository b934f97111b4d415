/**
 * Operators' requests and their replies, and how a request finds the nodes that can answer it.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A request for which no role is listed needs an administrator.
 *   <li>An operator's client keeps no connection between requests, and waits out a change of leader.
 * </ul>
 */
package dev.vatline.node.admin;
