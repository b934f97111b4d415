package dev.vatline.kernel.examine;

import dev.vatline.kernel.store.Space;

/**
 * An operator's order to break a promise, at the one row that decides it: its place, or the call whose result it is. At a saved
 * step, it runs a wait for a cut that was saved without its reference.
 *
 * @param name the promise, or the ticket of its watcher. The row must still be for that name.
 */
public record Breakage(Space space, long owner, long index, long name, String reason) {}
