package dev.vatline.node.ahead;

import dev.vatline.kernel.Output;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The packets for neighbours that wait for their batches to be final. A link takes frames only in order, so an early packet
 * takes along those that are before it. They go as part of its batch, which is final only if theirs are.
 */
final class KeptPackets {
    private final Map<Integer, ArrayDeque<Output.ForKernel>> waiting = new HashMap<>();
    private final Set<Output.ForKernel> takenAlong = Collections.newSetFromMap(new IdentityHashMap<>());

    void add(Output.ForKernel packet) {
        waiting.computeIfAbsent(packet.peer(), _ -> new ArrayDeque<>()).add(packet);
    }

    /** Returns those that wait for a kernel, oldest first. The caller sends them. */
    List<Output.ForKernel> takeAlong(int receiver) {
        ArrayDeque<Output.ForKernel> packets = waiting.remove(receiver);
        if (packets == null) {
            return List.of();
        }
        takenAlong.addAll(packets);
        return List.copyOf(packets);
    }

    /** Forgets a packet whose batch is final, and returns whether it has yet to be sent. */
    boolean release(Output.ForKernel packet) {
        if (takenAlong.remove(packet)) {
            return false;
        }
        ArrayDeque<Output.ForKernel> packets = waiting.get(packet.peer());
        if (packets != null) {
            packets.remove(packet);
        }
        return true;
    }
}
