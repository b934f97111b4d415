package dev.vatline.platform.wire;

/** A merge that format 3 had begun. Only that release can finish it, so a map that has one is read only to be refused. */
public record UnfinishedMerge(int kernel, int heir, boolean isCounted, boolean hasStranded) implements Replaced {
    @Override
    public UnfinishedMerge uncounted() {
        return new UnfinishedMerge(kernel, heir, false, hasStranded);
    }
}
