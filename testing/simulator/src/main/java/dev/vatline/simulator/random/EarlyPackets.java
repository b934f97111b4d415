package dev.vatline.simulator.random;

import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Output;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * Finds what kernels have kept of batches that were taken back. A packet's sending and its early arrival each leave a mark in
 * their kernel's rows, as a turn does, so a mark lasts exactly as long as its batch.
 */
final class EarlyPackets {
    private record Packet(int from, int to, ByteBuffer bytes) {}

    /** @param marks all those of the leader that took it */
    private record Arrival(Packet packet, int sentMark, int mark, BitSet marks) {}

    private final Map<Packet, Integer> sentMarks = new HashMap<>();
    private final List<Arrival> arrivals = new ArrayList<>();

    /** @param marker leaves a new mark in the present batch and in {@code marks} */
    Kernel watch(int id, Kernel kernel, BitSet marks, IntSupplier marker) {
        Kernel sending = Interposed.after(Kernel.class, kernel, "seal", outputs -> {
            for (Object output : (List<?>) outputs) {
                if (output instanceof Output.ForKernel sent) {
                    sentMarks.put(new Packet(id, sent.peer(), ByteBuffer.wrap(sent.packet())), marker.getAsInt());
                }
            }
        });
        return Interposed.around(Kernel.class, sending, "receiveEarly", arguments -> {
            Packet packet = new Packet((int) arguments[0], id, ByteBuffer.wrap((byte[]) arguments[1]));
            arrivals.add(new Arrival(packet, Objects.requireNonNull(sentMarks.get(packet)), marker.getAsInt(), marks));
            return arguments;
        });
    }

    /**
     * Takes out of {@code committed} what lost kernels' last leaders ran on dead batches, since they had no time to undo it.
     * It fails if any other leader has kept such a batch.
     */
    @SuppressWarnings("ReferenceEquality") // A leader is known by its own set of marks.
    void undoDead(BitSet committed, List<BitSet> lostLeaders) {
        for (Optional<Arrival> next = firstDead(committed); next.isPresent(); next = firstDead(committed)) {
            Arrival dead = next.get();
            if (lostLeaders.stream().noneMatch(marks -> marks == dead.marks)) {
                throw new AssertionError("kernel %d has kept a packet of a batch that kernel %d took back"
                        .formatted(dead.packet.to, dead.packet.from));
            }
            dead.marks.stream().filter(mark -> mark >= dead.mark).forEach(committed::clear);
        }
    }

    private Optional<Arrival> firstDead(BitSet committed) {
        return arrivals.stream()
                .filter(arrival -> committed.get(arrival.mark) && !committed.get(arrival.sentMark))
                .findFirst();
    }
}
