/** Measures how many calls a second one pair of nodes carries. */
package dev.vatline.bench.calls;
