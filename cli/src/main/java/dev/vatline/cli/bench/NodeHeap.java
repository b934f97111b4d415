package dev.vatline.cli.bench;

import picocli.CommandLine.Option;

/** The heap of the nodes that are overloaded. */
final class NodeHeap {
    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            converter = Size.class,
            defaultValue = "512m",
            description = "Each node's heap.")
    private long bytes;

    int mebibytes() {
        return (int) (bytes >> 20);
    }
}
