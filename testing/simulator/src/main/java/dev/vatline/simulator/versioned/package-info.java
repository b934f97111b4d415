/** A small program that the random runs deploy in many versions, which differ only in the number that they report. */
package dev.vatline.simulator.versioned;
