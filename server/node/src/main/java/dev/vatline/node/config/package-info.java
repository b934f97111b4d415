/**
 * A node's configuration file.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A file is checked whole before anything uses it, and each path that comes out is absolute.
 *   <li>A mistake is reported with its file, line and key.
 * </ul>
 */
package dev.vatline.node.config;
