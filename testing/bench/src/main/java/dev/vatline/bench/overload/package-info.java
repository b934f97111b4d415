/**
 * Holds a flood behind one promise, drains it, and times other vats meanwhile.
 *
 * <p>Always true here: the vats that are timed have nothing to do with the flood.
 */
package dev.vatline.bench.overload;
