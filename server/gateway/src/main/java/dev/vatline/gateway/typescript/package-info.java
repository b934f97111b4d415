/** TypeScript declarations for a program's remote interfaces, as the web port presents them. */
package dev.vatline.gateway.typescript;
