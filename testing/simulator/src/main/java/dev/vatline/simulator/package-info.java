/** The test kit: a whole cluster on a simulated clock, network and disk. */
package dev.vatline.simulator;
