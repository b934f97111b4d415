/**
 * What a turn or a client does, and what comes of it. These are sent and also stored.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>The kernel applies a turn's acts in order, all or none.
 *   <li>The kernel never parses a value's bytes.
 *   <li>Only a session's kernel gives a request its holder. No client's packet has a place for one.
 * </ul>
 */
package dev.vatline.wire;
