package dev.vatline.values.directory;

import java.util.List;

/**
 * A version of a program that only some of its vats run.
 *
 * @param digest of its jar
 * @param vats names, or prefixes that end in {@code *}
 */
public record Trial(int version, String digest, List<String> vats) {}
