/**
 * Tokens, and what they allow.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A cluster keeps only the digests of tokens, so neither its disks nor its map can leak one.
 *   <li>No token is issued that would give a holder's sessions to somebody with fewer rights.
 *   <li>A denial holds only while the metadata has the token of the administrator who made it.
 * </ul>
 */
package dev.vatline.node.access;
