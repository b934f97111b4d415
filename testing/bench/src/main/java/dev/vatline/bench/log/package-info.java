/** Measures the replicated log alone. */
package dev.vatline.bench.log;
