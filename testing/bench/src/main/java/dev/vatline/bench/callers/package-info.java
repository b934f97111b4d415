/**
 * How long one call takes by each way into an idle cluster of three regions.
 *
 * <p>Always true here: the cluster has the safe configuration: it is spread, and runs ahead.
 */
package dev.vatline.bench.callers;
