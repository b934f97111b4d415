/**
 * The command line's entry point, and what all commands share.
 *
 * <p>Always true here: each subcommand returns its exit code, and none ends the process itself.
 */
package dev.vatline.cli;
