/** Scenarios in which machines have a finite processor, and a cluster must recover from a fault under load. */
package dev.vatline.simulator.recovery;
