package dev.vatline.simulator;

import dev.vatline.kernel.Kernel;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.runtime.program.ClassPathProgram;
import java.util.List;

/** One simulated node, in the region east, that loads its class path as a real node does. */
public final class MeteredWorld {
    private MeteredWorld() {}

    public static World start() {
        VatRuntime runtime = new VatRuntime(
                Topology.fixed(List.of("east")), new ClassPathProgram(World.class.getClassLoader()), Runnable::run);
        return World.plan()
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .wrapKernels((id, rows, _, settings) -> Kernel.open(id, rows, runtime.programs(settings), settings))
                .start();
    }
}
