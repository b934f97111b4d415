package dev.vatline.bench.load;

import picocli.CommandLine.Option;

/** The heap of the nodes that are overloaded. */
public final class NodeHeap {
    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            converter = Size.class,
            defaultValue = "512m",
            description = "Each node's heap.")
    private long bytes;

    public int mebibytes() {
        return (int) (bytes >> 20);
    }
}
