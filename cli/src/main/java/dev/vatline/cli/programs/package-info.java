/** The commands that deploy programs, and that manage and call vats. */
package dev.vatline.cli.programs;
