/** Nets many payments into a few. */
package dev.vatline.examples.netting;
