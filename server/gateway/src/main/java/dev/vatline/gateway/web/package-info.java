/**
 * The HTTP server: routes, tokens and limits.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>Requests run on loops of their own, so none can delay a kernel.
 *   <li>No cookie is ever read, so a browser sends no token by itself.
 *   <li>Every wait for the other side has a deadline, and the memory of what is being received is bounded.
 * </ul>
 */
package dev.vatline.gateway.web;
