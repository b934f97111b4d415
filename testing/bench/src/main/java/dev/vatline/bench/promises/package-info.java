/**
 * Measures the memory of waiting promises, and a restart with them.
 *
 * <p>Always true here: every promise is resolved after the restart, so one that was lost shows.
 */
package dev.vatline.bench.promises;
