package dev.vatline.node;

import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.replica.Replicas;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.Retiree;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Empties the retired kernels that one loop leads, and tells the map. It goes on, since a shard with an old map may yet send a vat. */
final class KernelRetirer {
    private static final long TICK_NANOS = 20_000_000;

    private final Loop loop;
    private final Self self;
    private final Replicas replicas;
    private final BiConsumer<MetadataChange, Runnable> amend;
    private final Set<KernelDriver> reporting = new HashSet<>();
    private boolean isTicking;

    /** @param amend asks the map's leader, and runs its second argument on any thread after the answer or a timeout */
    KernelRetirer(Loop loop, Self self, Replicas replicas, BiConsumer<MetadataChange, Runnable> amend) {
        this.loop = loop;
        this.self = self;
        this.replicas = replicas;
        this.amend = amend;
    }

    void followMetadata() {
        if (!isTicking && self.map().replaced().keySet().stream().anyMatch(kernel -> replicas.get(kernel) != null)) {
            isTicking = true;
            loop.schedule(TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        ClusterMap map = self.map();
        reporting.retainAll(replicas.drivers());
        boolean isBusy = false;
        for (KernelDriver driver : replicas.drivers()) {
            if (map.replaced().get(driver.id()) instanceof Retiree retiree) {
                driver.tell(kernel -> kernel.askToEmpty(targets(retiree, map)));
                boolean isEmptied = driver.kernel().isEmptied();
                isBusy |= !isEmptied || !retiree.isClosed();
                if (isEmptied && !retiree.isClosed() && reporting.add(driver)) {
                    MetadataChange emptied = new MetadataChange.Emptied(driver.id());
                    driver.confirm(() -> amend.accept(emptied, () -> loop.execute(() -> reporting.remove(driver))));
                }
            }
        }
        isTicking = false;
        if (isBusy) {
            followMetadata();
        }
    }

    private static List<Integer> targets(Retiree retiree, ClusterMap map) {
        return map.openKernels().stream()
                .filter(seat -> seat.region().equals(map.kernel(retiree.heir()).region()))
                .map(ReplicaSet::kernel)
                .toList();
    }
}
