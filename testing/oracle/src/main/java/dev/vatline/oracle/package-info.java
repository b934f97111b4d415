/** Checks a record of sends and deliveries against the protocol's promises. It shares no code with the kernel. */
package dev.vatline.oracle;
