/**
 * Wires vats, sessions and moves together, and gives each vat its share of the kernel.
 *
 * <ul>
 *   <li>A vat that has work is on the agenda, or something that it waits for will put it there.
 *   <li>A task does a bounded slice of work, and puts the rest back on the agenda.
 *   <li>A vat that has ended answers all that waited for it, and gives back every reference that it held.
 * </ul>
 */
package dev.vatline.kernel.host;
