/**
 * Runs payments while nodes fail, and checks every answer.
 *
 * <p>Always true here: the record is judged by the same oracle as the random runs.
 */
package dev.vatline.bench.chaos;
