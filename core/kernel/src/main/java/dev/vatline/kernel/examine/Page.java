package dev.vatline.kernel.examine;

import java.util.List;

/**
 * Part of the answer to a {@link Query}.
 *
 * @param timeMillis the kernel's clock, to measure ages by
 * @param rest what has yet to be read
 */
public record Page(long timeMillis, List<Fact> facts, long rowsRead, List<Range> rest) {}
