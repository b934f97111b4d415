package dev.vatline.kernel.turn;

/** A name that a request to the directory reads, or may change. */
public record NameUse(String name, boolean isChange) {}
