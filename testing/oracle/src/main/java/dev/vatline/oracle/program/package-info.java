/**
 * Random programs, which report to the oracle all that they do.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A program keeps nothing outside its stage, so a turn that is lost or undone leaves no trace.
 *   <li>Every run ends by itself.
 * </ul>
 */
package dev.vatline.oracle.program;
