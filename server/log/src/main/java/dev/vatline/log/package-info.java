/**
 * One replica of a kernel: its Raft member, its log and its rows.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A replica belongs to one loop.
 *   <li>A leadership starts only once it has all that earlier leaders committed. When it ends, its uncommitted writes are
 *       dropped.
 *   <li>A replica's log waits for no reader outside its group.
 * </ul>
 */
package dev.vatline.log;
