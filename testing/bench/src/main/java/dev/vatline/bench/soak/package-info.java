/** Runs mixed work and faults for long, and checks that nothing grows. */
package dev.vatline.bench.soak;
