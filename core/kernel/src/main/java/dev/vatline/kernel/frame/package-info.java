/**
 * What one kernel says to another: calls, answers and the notices that keep the books.
 *
 * <ul>
 *   <li>A frame is a value, and decoding one reads no table.
 *   <li>Every reference in a value comes with a copy, and a final outcome is never a promise. Decoding refuses anything else.
 *   <li>A tag never changes its meaning. A new form has a new tag, which is written only from the cluster version that has it.
 * </ul>
 */
package dev.vatline.kernel.frame;
