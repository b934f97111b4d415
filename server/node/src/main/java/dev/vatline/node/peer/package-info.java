/**
 * A node's dealings with other nodes: connections, finding leaders, funnels, second copies and the control path.
 *
 * <p>These are always true:
 *
 * <ul>
 *   <li>No answer's rightness depends on this package. Any message after a hello may be lost, repeated or delayed.
 *   <li>What a loop sends on a connection keeps its order, also if it waits to share a write. Only a reply can pass it.
 *   <li>Sending never blocks. A connection with too large a backlog drops packets.
 *   <li>Nothing passes to or from a process that is known to have lost its node's name.
 *   <li>Each loop has its own channels, and only that loop sends on them.
 * </ul>
 */
package dev.vatline.node.peer;
