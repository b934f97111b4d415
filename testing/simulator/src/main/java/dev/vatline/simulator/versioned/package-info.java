/** Small programs that the random runs deploy in many versions, which mostly differ only in the number that they report. */
package dev.vatline.simulator.versioned;
