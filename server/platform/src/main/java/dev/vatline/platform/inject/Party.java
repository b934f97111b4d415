package dev.vatline.platform.inject;

/** A node or client, as rules see it. */
public record Party(String name, String region) {}
