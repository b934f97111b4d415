/**
 * All that a vat's program sees.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>This package needs no library at run time.
 *   <li>Nothing here blocks. A call returns at once, and its result can be called and passed before it exists.
 *   <li>A turn's fields, rows and sends are saved together, or not at all.
 * </ul>
 */
package dev.vatline.api;
