/**
 * The built-in program of a service's vat, which keeps calls until a worker outside the cluster has answered them.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>Only the first call of a lane can be attempted, and every attempt of one call has the same key and position.
 *   <li>A refusal breaks every reference that its caller then has to that lane, so no later call runs in the refused one's
 *       place.
 *   <li>A worker can do nothing but serve, and only in its own name.
 * </ul>
 */
package dev.vatline.runtime.service;
