/** The policy that places kernels by measured load, and all of its constants. It has no I/O and no clock. */
package dev.vatline.node.balance;
