/**
 * The policy that places kernels by measured load, and all of its constants. It has no I/O and no clock.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>It only proposes moves, so a wrong measurement costs speed and no answer.
 *   <li>A group that was moved for load is left alone until it has been measured in its new place.
 *   <li>It gives no work to a node whose kernel is behind.
 * </ul>
 */
package dev.vatline.node.balance;
