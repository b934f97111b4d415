/**
 * Times each interface on large inputs.
 *
 * <p>Always true here: a case checks the answers that it times.
 */
package dev.vatline.bench.sizes;
