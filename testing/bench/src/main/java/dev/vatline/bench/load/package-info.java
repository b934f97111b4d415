/** What the benchmarks share: schedules, distributions and figures. */
package dev.vatline.bench.load;
