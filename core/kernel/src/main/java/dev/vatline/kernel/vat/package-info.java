/**
 * A vat's saved objects, inbox and continuations, and the running of one turn on them.
 *
 * <ul>
 *   <li>A turn's acts are checked before any is applied, and then all take effect or none does.
 *   <li>A vat can use only the names in its c-list, and every name that it has saved has an entry there.
 *   <li>An object's calls run in the order in which they passed the gate. A parked or paced turn holds up those behind it.
 *   <li>A failure that nobody looks at is listed. If it belongs to a vat, it is listed in the kernel of that vat.
 * </ul>
 */
package dev.vatline.kernel.vat;
