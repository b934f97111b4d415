package dev.vatline.node;

import dev.vatline.log.Storage;
import dev.vatline.log.raft.Fitness;
import dev.vatline.node.load.Backlogs;
import dev.vatline.node.load.DiskReport;
import dev.vatline.node.load.LoadHistory;
import dev.vatline.node.load.LoadReport;
import dev.vatline.node.load.ReplicaRoom;
import dev.vatline.node.load.Speed;
import dev.vatline.node.load.SpeedProbe;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Gathers a node's measurements from its loops. */
final class LoadMonitor {
    /** More than a node writes in the second between two looks at its disk. */
    private static final long ROOMY_BYTES = 2L << 30;

    final ReplicaRoom fellows = new ReplicaRoom();

    private final Loop control;
    private final Shards shards;
    private final boolean isOn;
    private final SpeedProbe probe;
    private final LoadHistory history;
    private final Storage storage;
    private volatile DiskReport disk;
    private boolean isMeasuringDisk;

    /** Whether the disk would limit no vat even with {@link #ROOMY_BYTES} less free. Turns then need not ask the system. */
    private volatile boolean isRoomy;

    /** @param isOn if not, it reports no load, and so nothing is moved off this node because of load */
    LoadMonitor(NodeEnvironment machine, Shards shards, Backlogs backlogs, boolean isOn) {
        this.shards = shards;
        this.isOn = isOn;
        control = machine.control();
        storage = machine.storage();
        disk = DiskReport.measure(storage);
        probe = new SpeedProbe(control, machine.cpu(), backlogs);
        int loops = machine.loops().size();
        int sets = machine.loopSets();
        history = new LoadHistory(loops / sets, sets > 1 ? Optional.of(loops % sets) : Optional.empty());
    }

    void start() {
        if (isOn) {
            probe.start();
        }
    }

    Fitness fitness() {
        return probe.fitness();
    }

    /** As of the last period. Any thread may ask. */
    DiskReport disk() {
        return disk;
    }

    /** For a vat in a kernel that this node leads. Any thread may ask. */
    long defaultQuotaBytes(ReplicaSet seat) {
        return Math.min(isRoomy ? Long.MAX_VALUE : defaultQuotaBytes(), fellows.quotaBytes(seat.replicas()));
    }

    /** Tells the other replicas of this node's kernels if its disk limits their vats. It is done once a second. */
    void shareRoom(Self self) {
        fellows.endPeriod();
        long freeBytes = storage.disk().freeBytes();
        long totalBytes = storage.disk().totalBytes();
        isRoomy = freeBytes > ROOMY_BYTES
                && disk.defaultQuotaBytes(freeBytes - ROOMY_BYTES, totalBytes) == Long.MAX_VALUE;
        long bytes = disk.defaultQuotaBytes(freeBytes, totalBytes);
        if (bytes == Long.MAX_VALUE) {
            return;
        }
        self.map().liveKernels().stream()
                .filter(seat -> seat.replicas().contains(self.id()))
                .flatMap(seat -> seat.holders().stream())
                .distinct()
                .filter(node -> node != self.id())
                .forEach(node -> shards.first()
                        .peers
                        .channels()
                        .send(node, Lane.LINKS, new PeerMessage.ShortOfRoom(bytes), false));
    }

    private long defaultQuotaBytes() {
        return disk.defaultQuotaBytes(storage.disk().freeBytes(), storage.disk().totalBytes());
    }

    void stop() {
        probe.stop();
    }

    /** Ends a period, and gives the report to {@code then} on the first loop. */
    void measure(Consumer<LoadReport> then) {
        measureDisk();
        if (!isOn) {
            then.accept(LoadReport.NONE);
            return;
        }
        control.execute(() -> {
            Speed speed = probe.take();
            shards.<Map<Integer, LoadHistory.Period>>ask((shard, done) -> done.accept(work(shard)), parts -> {
                Map<Integer, LoadHistory.Period> all = new HashMap<>();
                parts.forEach(all::putAll);
                then.accept(history.add(speed, all));
            });
        });
    }

    /** No check-in waits for this. A disk that fails shows in its replicas' reports. */
    private void measureDisk() {
        if (!isMeasuringDisk) {
            isMeasuringDisk = true;
            shards.first().loop.offload(() -> disk = DiskReport.measure(storage), _ -> isMeasuringDisk = false);
        }
    }

    private static Map<Integer, LoadHistory.Period> work(NodeLoop shard) {
        Map<Integer, LoadHistory.Period> work = new HashMap<>();
        shard.replicas
                .drivers()
                .forEach(driver -> work.put(
                        driver.id(),
                        new LoadHistory.Period(driver.kernel().takeBusyShare(), driver.behindNanos() / 1_000_000)));
        return work;
    }
}
