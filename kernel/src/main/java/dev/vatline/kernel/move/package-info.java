/** Moves a live vat to another kernel. */
package dev.vatline.kernel.move;
