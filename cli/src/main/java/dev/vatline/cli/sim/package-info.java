/**
 * The simulator's commands.
 *
 * <p>Always true here: a command's runs follow from its seeds and options, whatever the number of threads.
 */
package dev.vatline.cli.sim;
