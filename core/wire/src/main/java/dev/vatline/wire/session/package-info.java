/**
 * What a client and the kernel that has its session say to each other.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A connection carries messages in order, and starts with an attachment.
 *   <li>A client handles each event once and in order.
 *   <li>What one packet can hold is bounded by count as well as by size.
 *   <li>A fingerprint is saved, so its arithmetic never changes.
 * </ul>
 */
package dev.vatline.wire.session;
