package dev.vatline.simulator.fuzz;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.HeapRows;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Rows;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.LostHistoryException;
import dev.vatline.kernel.Settings;
import dev.vatline.node.metadata.Founding;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.wire.session.Principal;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives a kernel that has vats, promises and a session a series of packets, from a peer or from a client. It may refuse
 * a packet as malformed. It must throw nothing else, must run out of work, and must be able to open what it wrote.
 */
final class KernelTarget implements Target {
    private static final int MAX_STEPS = 200;
    private static final long CONNECTION = 1;

    private final VatRuntime runtime =
            new VatRuntime(Topology.fixed(Recording.REGIONS), getClass().getClassLoader());
    private final Recording recording;
    private final boolean isClient;

    KernelTarget(boolean isClient) {
        this.isClient = isClient;
        recording = new Recording(isClient);
    }

    /** Every beginning of what the recorded kernel was sent. */
    @Override
    public List<byte[]> seeds() {
        List<byte[]> seeds = new ArrayList<>();
        Encoder out = new Encoder();
        for (Recording.Arrival arrival : recording.arrivals()) {
            if (!isClient) {
                out.tag(arrival.sender() - 1).bytes(arrival.packet());
            } else if (arrival.sender() == Recording.CLIENT) {
                out.bytes(arrival.packet());
            } else {
                continue;
            }
            byte[] seed = out.finish();
            seeds.add(seed);
            out.raw(seed, 0, seed.length);
        }
        return seeds;
    }

    @Override
    public boolean run(byte[] input) {
        Rows rows = new HeapRows(recording.rows(0));
        Kernel kernel = open(rows, 0);
        kernel.clientConnected(
                CONNECTION,
                new Principal(Founding.ADMIN, Grant.everything(Founding.ADMIN).encode()));
        boolean isTaken = true;
        long laterMillis = 0;
        for (Decoder in = new Decoder(input); isTaken && in.remaining() > 0; ) {
            try {
                if (isClient) {
                    kernel.receiveFromClient(CONNECTION, in.bytes());
                } else {
                    kernel.receive(1 + in.below(2), in.bytes());
                }
            } catch (MalformedException e) {
                isTaken = false;
            } catch (LostHistoryException e) {
                if (isClient) {
                    throw e;
                }
                return false;
            }
            laterMillis += Settings.DEFAULT.lazyMillis();
            kernel.setTime(recording.wallMillis() + laterMillis, laterMillis);
            finishWork(kernel);
        }
        finishWork(open(rows, Settings.DEFAULT.lastingSessionMillis() + 1));
        return isTaken;
    }

    private Kernel open(Rows rows, long laterMillis) {
        Kernel kernel = Kernel.open(0, rows, runtime.programs(Recording.SETTINGS), Recording.SETTINGS);
        kernel.setTime(recording.wallMillis() + laterMillis, laterMillis);
        return kernel;
    }

    private void finishWork(Kernel kernel) {
        for (int step = 0; kernel.work(1_000); step++) {
            kernel.seal();
            if (step == MAX_STEPS) {
                throw new AssertionError("a few packets made endless work");
            }
        }
        kernel.seal();
        if (isClient && kernel.census().anomalies() > 0) {
            throw new AssertionError("a client made the kernel name something that does not exist");
        }
    }
}
