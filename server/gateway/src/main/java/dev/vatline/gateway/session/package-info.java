/**
 * The client sessions that carry web callers' requests.
 *
 * <ul>
 *   <li>Each session has its caller's own token.
 *   <li>The requests of a shared session have no order, and neither have their answers.
 *   <li>A POST with no key runs only after a host has saved that its ticket is used.
 * </ul>
 */
package dev.vatline.gateway.session;
