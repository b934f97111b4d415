/**
 * Writes the audit log of operators' changes. An entry is in the replicated group that makes its change, in the same commit.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>An override's entry is in a file before the override is made, since no group may then be able to commit.
 *   <li>Each entry is copied to a group on other disks.
 * </ul>
 */
package dev.vatline.node.auditlog;
