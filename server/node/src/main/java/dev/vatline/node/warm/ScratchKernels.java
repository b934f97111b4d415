package dev.vatline.node.warm;

import dev.vatline.base.HeapRows;
import dev.vatline.base.Names;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Output;
import dev.vatline.kernel.Settings;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.values.NamesOnly;
import dev.vatline.values.Packed;
import dev.vatline.values.Values;
import dev.vatline.values.directory.Order;
import dev.vatline.wire.Act;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.Principal;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The rehearsal: three kernels in memory, whose {@linkplain ScratchVat vats} call each other until the JVM has compiled what a
 * leader runs. They share only code with the node: no rows, connections, log or clock.
 */
public final class ScratchKernels {
    private static final int KERNELS = 3;
    private static final int STEPS = 4_000;
    private static final int STEP_BUDGET = 4096;
    private static final long STEP_MILLIS = 5;
    /** A machine that is short of processor time makes do with less. */
    private static final long LONGEST_NANOS = 4_000_000_000L;

    final List<Kernel> kernels;
    private long nowMillis;

    ScratchKernels() {
        var runtime = new VatRuntime(
                Topology.fixed(Collections.nCopies(KERNELS, "scratch")), ScratchVat.class.getClassLoader());
        kernels = IntStream.range(0, KERNELS)
                .mapToObj(id ->
                        Kernel.open(id, new HeapRows(List.of()), runtime.programs(Settings.DEFAULT), Settings.DEFAULT))
                .toList();
        for (Kernel kernel : kernels) {
            kernel.setTime(nowMillis, nowMillis);
            kernel.lead(1, _ -> false, _ -> false);
        }
        createFirstVat(kernels.getFirst());
    }

    /** Blocks for a second or two. */
    public static void rehearse() {
        long startNanos = System.nanoTime();
        ScratchKernels scratch = new ScratchKernels();
        for (int steps = 0; steps < STEPS && System.nanoTime() - startNanos < LONGEST_NANOS; steps++) {
            scratch.step();
        }
    }

    void step() {
        nowMillis += STEP_MILLIS;
        for (int id = 0; id < KERNELS; id++) {
            Kernel kernel = kernels.get(id);
            kernel.setTime(nowMillis, nowMillis);
            kernel.work(STEP_BUDGET);
            for (Output output : kernel.shouldSeal() ? kernel.seal() : List.<Output>of()) {
                if (output instanceof Output.ForKernel packet) {
                    kernels.get(packet.peer()).receive(id, packet.packet());
                }
            }
        }
    }

    List<Census> censuses() {
        return kernels.stream().map(Kernel::census).toList();
    }

    private static void createFirstVat(Kernel kernel) {
        var order = new Order(
                "scratch",
                "",
                ScratchVat.class.getName(),
                Optional.empty(),
                new Packed(
                        Values.construction(Order.CONSTRUCTOR, List.of(true), NamesOnly.SCOPE)
                                .bytes(),
                        List.of()),
                Optional.empty(),
                Optional.empty(),
                Optional.of(0));
        Act create = new Act.Send(
                Names.host(0), Values.message("create", List.of(order, false, ""), NamesOnly.SCOPE), Names.NONE);
        kernel.clientConnected(
                1, new Principal("scratch", Grant.everything("scratch").encode()));
        kernel.receiveFromClient(
                1,
                FromClient.encode(List.of(
                        new FromClient.Attach("scratch", false, 1, false, 0),
                        new FromClient.Request(1, List.of(create), null, null))));
    }
}
