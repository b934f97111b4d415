package dev.vatline.bench.chaos.load;

import dev.vatline.oracle.Ref;

/** A client's reference or promise, and what the history calls it. */
record Named<T>(T value, Ref ref) {}
