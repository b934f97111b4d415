package dev.vatline.kernel;

/**
 * A move that a kernel has not finished with.
 *
 * @param name the vat's, or empty at a target that does not have it yet
 * @param hasMoved whether the target has been given the vat, so that only clearing up is left
 */
public record VatMove(long vat, String name, int source, int target, long copiedBytes, boolean hasMoved) {}
