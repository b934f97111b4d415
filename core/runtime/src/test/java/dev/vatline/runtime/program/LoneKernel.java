package dev.vatline.runtime.program;

import dev.vatline.runtime.Topology;
import java.util.List;
import java.util.function.IntSupplier;

/** A cluster of one kernel, at a version that a test chooses. */
record LoneKernel(IntSupplier version) implements Topology {
    @Override
    public int shards() {
        return 1;
    }

    @Override
    public List<String> regions() {
        return List.of("east");
    }

    @Override
    public int clusterVersion() {
        return version.getAsInt();
    }
}
