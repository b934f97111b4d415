/**
 * Runs mixed work and faults for long, and checks that nothing grows.
 *
 * <p>Always true here: a vat's own state has a fixed size, so whatever grows is the kernel's doing.
 */
package dev.vatline.bench.soak;
