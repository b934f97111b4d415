/** Loops and connections, as the narrow interfaces that real and simulated machines both offer. */
package dev.vatline.platform;
