/** Wires vats, sessions and moves together, and gives each vat its share of the kernel. */
package dev.vatline.kernel.host;
