/**
 * One turn of a Java object: loading its fields and tables, calling it, and saving what changed.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>Nothing that a turn changes here outlives it, except through the acts that it returns. So a turn that fails leaves no
 *       trace.
 *   <li>The bytes of a table's keys sort as the keys do.
 *   <li>State that could not be read back as it was is refused in the turn that saves it.
 * </ul>
 */
package dev.vatline.runtime.vat;
