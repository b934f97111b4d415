package dev.vatline.simulator.fuzz;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.HeapRows;
import dev.vatline.base.MalformedException;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Output;
import dev.vatline.node.metadata.Founding;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.wire.session.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives a client's packets to one of three kernels, and carries all that follows between them. The first may refuse a
 * packet. Whatever it takes, its peers must be able to read, run and acknowledge.
 */
final class AcrossTarget implements Target {
    private static final int MAX_ROUNDS = 500;
    private static final int LAST_PAUSES = 5;

    /** Longer than a link waits before it asks for an acknowledgment. */
    private static final long PAUSE_MILLIS = 1_000;

    private static final long CONNECTION = 1;

    private final VatRuntime runtime =
            new VatRuntime(Topology.fixed(Recording.REGIONS), getClass().getClassLoader());
    private final Recording recording = new Recording(true);

    /** Every beginning of what the recorded client sent. */
    @Override
    public List<byte[]> seeds() {
        List<byte[]> seeds = new ArrayList<>();
        Encoder out = new Encoder();
        for (Recording.Arrival arrival : recording.arrivals()) {
            if (arrival.sender() == Recording.CLIENT) {
                byte[] seed = out.bytes(arrival.packet()).finish();
                seeds.add(seed);
                out.raw(seed, 0, seed.length);
            }
        }
        return seeds;
    }

    @Override
    public boolean run(byte[] input) {
        List<Kernel> kernels = IntStream.range(0, Recording.REGIONS.size())
                .mapToObj(this::open)
                .toList();
        kernels.getFirst()
                .clientConnected(
                        CONNECTION,
                        new Principal(
                                Founding.ADMIN, Grant.everything(Founding.ADMIN).encode()));
        boolean isTaken = true;
        int pauses = 0;
        for (Decoder in = new Decoder(input); isTaken && in.remaining() > 0; ) {
            try {
                kernels.getFirst().receiveFromClient(CONNECTION, in.bytes());
            } catch (MalformedException e) {
                isTaken = false;
            }
            exchange(kernels, ++pauses);
        }
        for (int i = 0; i < LAST_PAUSES; i++) {
            exchange(kernels, ++pauses);
        }
        for (Kernel kernel : kernels) {
            if (kernel.census().anomalies() > 0) {
                throw new AssertionError("a client made a kernel name something that does not exist");
            }
            if (!kernel.stalledPeers(3 * PAUSE_MILLIS).isEmpty()) {
                throw new AssertionError("a client stopped a link: " + kernel.census());
            }
        }
        return isTaken;
    }

    private Kernel open(int id) {
        Kernel kernel = Kernel.open(
                id, new HeapRows(recording.rows(id)), runtime.programs(Recording.SETTINGS), Recording.SETTINGS);
        kernel.setTime(recording.wallMillis(), 0);
        return kernel;
    }

    private void exchange(List<Kernel> kernels, int pauses) {
        long laterMillis = pauses * PAUSE_MILLIS;
        kernels.forEach(kernel -> kernel.setTime(recording.wallMillis() + laterMillis, laterMillis));
        for (int round = 0; stepAll(kernels); round++) {
            if (round == MAX_ROUNDS) {
                throw new AssertionError("a few packets made endless work");
            }
        }
    }

    /** Returns whether there is more to do. */
    private static boolean stepAll(List<Kernel> kernels) {
        boolean isBusy = false;
        for (int id = 0; id < kernels.size(); id++) {
            isBusy |= kernels.get(id).work(1_000);
            for (Output output : kernels.get(id).seal()) {
                if (output instanceof Output.ForKernel packet) {
                    kernels.get(packet.peer()).receive(id, packet.packet());
                    isBusy = true;
                }
            }
        }
        return isBusy;
    }
}
