package dev.vatline.node.map;

import dev.vatline.log.Storage;
import dev.vatline.node.file.SavedFile;
import dev.vatline.node.peer.Progress;
import dev.vatline.platform.Loop;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's side of the {@link KernelRecords}: what it has heard of them, and what its leaders have to add. It saves which
 * kernels have begun, so that it can remind keepers that have lost their disks. Any loop may use it.
 */
public final class KernelPasts {
    /** How long the first leaders of a process wait for the keepers, before they serve without their word. */
    private static final long PATIENCE_MILLIS = 1_500;

    private static final String FILE = "begun";

    private final SavedFile file;
    private final AtomicLong firstAskedMillis = new AtomicLong(Long.MAX_VALUE);
    private final Map<Integer, Progress> remembered = new ConcurrentHashMap<>();
    private final Map<Integer, Progress> reports = new ConcurrentSkipListMap<>();
    private final BitSet filled = new BitSet();
    private List<Progress> echoes = List.of();
    private volatile BitSet begun;
    private volatile boolean isHeard;

    /**
     * Blocks.
     *
     * @param kernels how many this node's map has. Earlier releases kept no record, so in a folder of theirs all count as begun.
     */
    public KernelPasts(Loop loop, Storage storage, int kernels) {
        file = new SavedFile(loop, storage, FILE);
        byte[] saved = file.load();
        BitSet known = saved == null ? new BitSet() : BitSet.valueOf(saved);
        if (saved == null && storage.hasRunInOldFormat()) {
            known.set(0, kernels);
            file.save(known.toByteArray());
        }
        begun = known;
    }

    /** Whether any kernel is known to have begun. */
    public boolean hasAnyBegun() {
        return !begun.isEmpty();
    }

    public boolean hasBegun(int kernel) {
        return begun.get(kernel);
    }

    /** Whether the keepers have answered this process, with a majority behind them. */
    public boolean isHeard() {
        return isHeard;
    }

    /** Whether they have not, and may be about to. */
    public boolean isAwaited(long nowMillis) {
        return !isHeard && nowMillis - firstAskedMillis.accumulateAndGet(nowMillis, Math::min) < PATIENCE_MILLIS;
    }

    /** The last commit that the keepers are known to remember. */
    public @Nullable Progress remembered(int kernel) {
        return remembered.get(kernel);
    }

    /** Sets what each check-in says of a kernel that is led here. */
    public void report(Progress progress) {
        reports.put(progress.kernel(), progress);
    }

    public void withdraw(int kernel) {
        reports.remove(kernel);
    }

    /** Sets whether each check-in says that a kernel's replica here is not empty. */
    public synchronized void setFilled(int kernel, boolean isFilled) {
        filled.set(kernel, isFilled);
    }

    synchronized byte[] filled() {
        return filled.toByteArray();
    }

    List<Progress> reports() {
        return Stream.concat(reports.values().stream(), echoes.stream()).toList();
    }

    byte[] begun() {
        return begun.toByteArray();
    }

    /** Whether the next answer must wait for a commit of the keepers. */
    boolean needsProof() {
        return !isHeard || !reports.keySet().stream().allMatch(this::hasBegun);
    }

    /** Takes the keepers' answer, on the first loop. Returns whether a replica may have been waiting for it. */
    boolean hear(boolean isProven, byte[] kernels, List<Progress> progress) {
        progress.forEach(each -> remembered.put(each.kernel(), each));
        echoes = progress.stream()
                .filter(each -> each.kind() == Progress.Kind.ECHOED)
                .toList();
        boolean hasMore = learn(kernels);
        boolean isFirst = isProven && !isHeard;
        isHeard |= isProven;
        return hasMore || isFirst;
    }

    /** Takes a bit for each kernel that has begun, on the first loop. Returns whether any was news. */
    boolean learn(byte[] kernels) {
        BitSet all = BitSet.valueOf(kernels);
        all.or(begun);
        boolean hasMore = !all.equals(begun);
        if (hasMore) {
            begun = all;
            file.save(all.toByteArray());
        }
        return hasMore;
    }
}
