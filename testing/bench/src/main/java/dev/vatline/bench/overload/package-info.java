/** Holds a flood behind one promise, drains it, and times other vats meanwhile. */
package dev.vatline.bench.overload;
