/**
 * Small programs that the random runs deploy in many versions, which mostly differ only in the number that they report.
 *
 * <p>Always true here: their jars are made with no compiler.
 */
package dev.vatline.simulator.versioned;
