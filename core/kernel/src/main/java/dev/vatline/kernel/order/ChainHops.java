package dev.vatline.kernel.order;

import dev.vatline.kernel.Output;
import java.util.BitSet;
import java.util.List;

/**
 * Marks the packets that pass a chain on: with its next step, a forwarded call, or a tail call that follows another. A wait for
 * those adds up over all its hops, whereas its first call and its answer each wait once. The mark is only a hint to the node.
 */
public final class ChainHops {
    /** The kernels for which such a frame has yet to leave. */
    private final BitSet receivers = new BitSet();

    void note(Handle through) {
        receivers.set(through.home);
    }

    /** Follows the links' seal. */
    public void mark(List<Output> outputs) {
        for (int i = 0; i < outputs.size(); i++) {
            if (outputs.get(i) instanceof Output.ForKernel packet && packet.awaited() && receivers.get(packet.peer())) {
                receivers.clear(packet.peer());
                outputs.set(i, packet.midChain());
            }
        }
    }
}
