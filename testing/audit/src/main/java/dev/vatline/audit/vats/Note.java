package dev.vatline.audit.vats;

/**
 * A message, with what its sender knew.
 *
 * @param stamp rises with each send of that sender
 * @param pipelined whether the reference was an unresolved promise
 */
public record Note(int id, long stamp, boolean pipelined, String padding) {
    public static Note numbered(int id, int paddingBytes) {
        return new Note(id, id, false, "x".repeat(paddingBytes));
    }
}
