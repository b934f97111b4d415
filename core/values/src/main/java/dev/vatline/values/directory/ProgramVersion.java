package dev.vatline.values.directory;

/**
 * A version of a program that is stored, so that a rollback can return to it.
 *
 * @param digest as in {@link ProgramInfo}
 * @param previous whether it ran before the running one
 */
public record ProgramVersion(int version, String digest, boolean running, boolean previous) {}
