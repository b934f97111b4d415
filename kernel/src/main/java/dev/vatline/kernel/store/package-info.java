/** The kernel's state as tables of rows, and the batch of changes that each seal takes from them. */
package dev.vatline.kernel.store;
