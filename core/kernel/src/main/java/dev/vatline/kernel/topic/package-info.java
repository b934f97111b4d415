/**
 * What vats emit, until every subscriber has passed it. A vat's entries are rows of its own, so they count toward its quota and move
 * with it. For each topic, the kernel has a log of pointers to them, in which each subscriber has a position.
 *
 * <p>Always true:
 *
 * <ul>
 *   <li>A vat's entries of a topic have consecutive numbers, and only the oldest is ever deleted.
 *   <li>Each entry of a vat that is here has exactly one valid pointer, and those are in the entries' order.
 *   <li>An entry is deleted only when its valid pointer is before every subscriber's position, and there is a subscriber.
 *   <li>A vat that has entries keeps its own row, even once it has ended.
 * </ul>
 */
package dev.vatline.kernel.topic;
