/**
 * TypeScript declarations for a program's remote interfaces, as the web port presents them.
 *
 * <p>Always true here: the declarations come from the same shapes that values are read with, so the two cannot differ.
 */
package dev.vatline.gateway.typescript;
