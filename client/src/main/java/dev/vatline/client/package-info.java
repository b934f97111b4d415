/**
 * The Java client.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>Each side keeps its requests and events until the other has them, so a new connection loses, repeats and reorders
 *       nothing.
 *   <li>Only a session's loop changes what the session holds. Any thread can make a call.
 *   <li>The program's callbacks run one at a time and in order, and never on that loop.
 * </ul>
 */
package dev.vatline.client;
