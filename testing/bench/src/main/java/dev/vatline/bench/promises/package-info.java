/** Measures the memory of waiting promises, and a restart with them. */
package dev.vatline.bench.promises;
