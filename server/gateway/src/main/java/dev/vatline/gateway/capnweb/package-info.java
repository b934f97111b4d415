/**
 * The Cap'n Web protocol, over a WebSocket or in an HTTP batch.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>JavaScript's calls go into the cluster in E-order.
 *   <li>A conversation takes its next message only while the cluster, the other side and its memory all have room.
 *   <li>A value that JavaScript could not read exactly is refused, and never changed.
 * </ul>
 */
package dev.vatline.gateway.capnweb;
