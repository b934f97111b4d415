/**
 * How late chains are while one fault lasts, under the peak load.
 *
 * <p>Always true here: a run shows that its fault took hold, and that proof never rests on the chains' times.
 */
package dev.vatline.bench.fault;
