/** The simulator's commands. */
package dev.vatline.cli.sim;
