/** Seeded runs of random programs under random faults. */
package dev.vatline.simulator.random;
