/**
 * Prepares a node to lead a kernel that is in use, so that callers do not wait for its code to be loaded and compiled.
 *
 * <p>Always true here: a rehearsal shares only code with its node: no rows, connections, log or clock.
 */
package dev.vatline.node.warm;
