/**
 * The log's files.
 *
 * <p>These are always true:
 *
 * <ul>
 *   <li>At most one write of a log is under way, and it is one frame with one sync. So only the last frame can be torn.
 *   <li>An entry or a hard state counts as synced only after that sync has returned.
 *   <li>The commit index never passes the synced index, and no entry up to it is ever replaced.
 *   <li>After a failed write or sync the scope ends, and nothing more is written or acknowledged until the files are opened again.
 *   <li>When a write starts affects only speed.
 * </ul>
 */
package dev.vatline.log.file;
