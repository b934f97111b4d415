package dev.vatline.platform.wire;

/**
 * A kernel that format 3 merged into an heir. It has no replicas, and its number stands for the heir.
 *
 * @param hasStranded whether frames were stranded in it that some reference may still follow
 */
public record Alias(int kernel, int heir, boolean isCounted, boolean hasStranded) implements Replaced {
    @Override
    public Alias uncounted() {
        return new Alias(kernel, heir, false, hasStranded);
    }
}
