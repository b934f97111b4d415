/**
 * The commands that deploy programs, and that manage and call vats.
 *
 * <p>Always true here: a command acts as an ordinary client or operator, so it can do only what its token allows.
 */
package dev.vatline.cli.programs;
