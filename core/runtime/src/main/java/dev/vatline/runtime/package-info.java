/** Runs programs' turns for a kernel. */
package dev.vatline.runtime;
