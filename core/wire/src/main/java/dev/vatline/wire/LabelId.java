package dev.vatline.wire;

/** The 128 bits of a {@linkplain Act.Label label}. They must be evenly spread, as a hash's are. */
public record LabelId(long high, long low) {}
