/**
 * What vats log and the stacks of their failures: the loggers that programs get, and each node's latest lines.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>No turn's result depends on what is logged, and a line is in no row.
 *   <li>A turn's lines wait until its kernel says whether the turn was undone.
 * </ul>
 */
package dev.vatline.runtime.logging;
