/** The kernel: a state machine with no I/O, thread or clock. {@link dev.vatline.kernel.Kernel} is all that a node sees of it. */
package dev.vatline.kernel;
