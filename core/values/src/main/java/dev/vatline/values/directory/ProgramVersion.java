package dev.vatline.values.directory;

/**
 * A version of a program that is stored, so that a rollback can return to it.
 *
 * @param digest as in {@link ProgramInfo}
 * @param running whether any vats run it, as those of a {@link Trial} do
 * @param previous whether it ran before the running one
 */
public record ProgramVersion(int version, String digest, boolean running, boolean previous) {}
