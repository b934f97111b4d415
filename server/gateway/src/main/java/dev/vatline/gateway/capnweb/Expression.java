package dev.vatline.gateway.capnweb;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What JavaScript wrote, as plain data in which any part may be a {@link Slot.Path}.
 *
 * @param mentioned the slots that it has one use of
 * @param bytes about what it takes in memory
 */
record Expression(@Nullable Object value, List<Slot> mentioned, boolean hasPaths, long bytes) {}
