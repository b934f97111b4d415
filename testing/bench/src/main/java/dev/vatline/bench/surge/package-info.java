/**
 * Measures the work done when twice the capacity is offered.
 *
 * <p>Always true here: calls are offered whether or not earlier ones have been answered.
 */
package dev.vatline.bench.surge;
