package dev.vatline.kernel.rig;

import dev.vatline.kernel.link.PacketCosts;
import dev.vatline.oracle.Bursts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Carries packets between kernels: in a fixed time, or as badly as the weather allows. */
public final class Network {
    public static final long DELAY_MILLIS = 40;

    private final Rig rig;
    private final long[][] delayMillis;
    private final long[][] clearAtMillis;
    private final Map<List<Integer>, List<byte[]>> captured = new HashMap<>();
    private long packets;
    private long bytes;

    /** Hears of every packet, unless it is null. */
    Bursts bursts;

    Network(Rig rig, int kernels) {
        this.rig = rig;
        delayMillis = new long[kernels][kernels];
        clearAtMillis = new long[kernels][kernels];
        for (long[] row : delayMillis) {
            for (int to = 0; to < kernels; to++) {
                row[to] = rig.has(Weather.UNEVEN_LINKS) ? (long) Math.pow(10, rig.dice.nextDouble(2.7)) : DELAY_MILLIS;
            }
        }
    }

    public long packets() {
        return packets;
    }

    public long bytes() {
        return bytes;
    }

    /** Holds what one kernel sends to another. */
    public void freeze(int from, int to, long millis) {
        clearAtMillis[from][to] = Math.max(clearAtMillis[from][to], rig.clock.steadyMillis() + millis);
    }

    /** From now on, what one kernel sends to another goes only into the returned list. */
    public List<byte[]> capture(int from, int to) {
        return captured.computeIfAbsent(List.of(from, to), _ -> new ArrayList<>());
    }

    /** Ends a {@link #capture}. What it took stays lost. */
    public void release(int from, int to) {
        captured.remove(List.of(from, to));
    }

    long frozenMillis() {
        long lastMillis =
                Arrays.stream(clearAtMillis).flatMapToLong(Arrays::stream).max().orElseThrow();
        return Math.max(0, lastMillis - rig.clock.steadyMillis());
    }

    void send(int from, int to, byte[] packet) {
        packets++;
        bytes += packet.length;
        if (bursts != null) {
            bursts.sent(from, to, rig.clock.wallMillis(), PacketCosts.of(packet));
        }
        if (captured.containsKey(List.of(from, to))) {
            capture(from, to).add(packet);
            return;
        }
        if (rig.strikes(Weather.LOSS, 10)) {
            return;
        }
        long waitMillis = Math.max(0, clearAtMillis[from][to] - rig.clock.steadyMillis()) + delayMillis[from][to];
        Runnable arrive = () -> rig.machines.get(to).use(kernel -> kernel.receive(from, packet));
        rig.clock.after(waitMillis + (rig.strikes(Weather.REORDERING, 20) ? rig.dice.nextInt(100) : 0), arrive);
        if (rig.strikes(Weather.DUPLICATES, 15)) {
            rig.clock.after(waitMillis + rig.dice.nextInt(1000), arrive);
        }
    }
}
