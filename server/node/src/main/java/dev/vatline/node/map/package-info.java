/**
 * Deciding each version of the metadata, and spreading it to every node.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>Only the keepers' leader makes a version, and no node acts on one before it has committed.
 *   <li>The map only says where a group's replicas should be. The group's own log decides who votes, so a wrong guess about who is
 *       dead costs copying and no commit.
 *   <li>A node that a group is leaving stays among its holders, and keeps its files, until that group's leader has confirmed the move.
 *   <li>An operator's change is made whole in one version, or refused.
 *   <li>A node's number and name are never given to another.
 * </ul>
 */
package dev.vatline.node.map;
