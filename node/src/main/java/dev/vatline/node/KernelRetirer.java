package dev.vatline.node;

import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.MergeProgress;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.charter.Self;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.replica.Replicas;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Seat;
import dev.vatline.platform.wire.Retiree;
import dev.vatline.platform.wire.Retiree.Stage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Takes the retiring kernels that one loop leads through their {@linkplain Stage stages}, and tells the map of each. */
final class KernelRetirer {
    private static final long TICK_NANOS = 100_000_000;

    private final Loop loop;
    private final Self self;
    private final Replicas replicas;
    private final BiConsumer<Amendment, Runnable> amend;
    private final Set<KernelDriver> reporting = new HashSet<>();
    private boolean isTicking;

    /** @param amend asks the map's leader, and runs its second argument on any thread after the answer or a timeout */
    KernelRetirer(Loop loop, Self self, Replicas replicas, BiConsumer<Amendment, Runnable> amend) {
        this.loop = loop;
        this.self = self;
        this.replicas = replicas;
        this.amend = amend;
    }

    void followCharter() {
        if (!isTicking && self.map().retirees().keySet().stream().anyMatch(kernel -> replicas.get(kernel) != null)) {
            isTicking = true;
            loop.schedule(TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        ClusterMap map = self.map();
        reporting.retainAll(replicas.drivers());
        for (KernelDriver driver : replicas.drivers()) {
            Retiree retiree = map.retirees().get(driver.id());
            if (retiree != null) {
                driver.tell(kernel -> drive(kernel, retiree, map));
                MergeProgress progress = driver.kernel().mergeProgress();
                if (isReadyForNext(retiree, progress, map) && reporting.add(driver)) {
                    Amendment next = new Amendment.Advance(
                            driver.id(), retiree.stage().next(), progress == MergeProgress.DONE_WITH_STRANDED);
                    driver.confirm(() -> amend.accept(next, () -> loop.execute(() -> reporting.remove(driver))));
                }
            }
        }
        isTicking = false;
        followCharter();
    }

    /** A vat can still arrive after the kernel was found empty. The merge waits until that one has left too. */
    private static void drive(Kernel kernel, Retiree retiree, ClusterMap map) {
        int heir = map.destinationOf(retiree.kernel());
        List<Integer> targets = map.liveKernels().stream()
                .filter(seat -> seat.region().equals(map.kernel(heir).region()))
                .map(Seat::kernel)
                .filter(other -> !map.retirees().containsKey(other))
                .toList();
        kernel.askToEmpty(targets.isEmpty() ? List.of(heir) : targets);
        if (retiree.isMerging()) {
            kernel.mergeInto(
                    retiree.heir(), map.liveKernels().stream().map(Seat::kernel).toList());
        }
    }

    private static boolean isReadyForNext(Retiree retiree, MergeProgress progress, ClusterMap map) {
        return switch (retiree.stage()) {
            case EMPTYING ->
                progress == MergeProgress.EMPTY
                        && !map.isAnyMerging()
                        && map.unrepaired().isEmpty();
            case MERGING -> progress.compareTo(MergeProgress.MERGED) >= 0;
            case MERGED -> progress.compareTo(MergeProgress.DONE) >= 0;
            case RETIRED -> false;
        };
    }
}
