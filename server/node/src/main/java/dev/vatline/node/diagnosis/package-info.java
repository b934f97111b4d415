/**
 * Explains to an operator what a promise or a vat is waiting for.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>Explaining changes no row. Only an order to break a promise or to collect cycles does.
 *   <li>Kernels are read at different moments, so only what a consistent cut shows is collected.
 * </ul>
 */
package dev.vatline.node.diagnosis;
