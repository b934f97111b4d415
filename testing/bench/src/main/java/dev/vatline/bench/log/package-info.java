/**
 * Measures the replicated log alone.
 *
 * <p>Always true here: no kernel runs above the log, and the replicas talk over TLS.
 */
package dev.vatline.bench.log;
