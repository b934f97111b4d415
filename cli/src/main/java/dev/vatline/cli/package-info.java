/** The command line's entry point, and what all commands share. */
package dev.vatline.cli;
