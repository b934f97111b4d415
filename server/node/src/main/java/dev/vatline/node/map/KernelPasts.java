package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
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
    private static final String FILE = "begun";
    private static final String ECHOES_FILE = "echoes";

    private final SavedFile file;
    private final SavedFile echoesFile;
    private final AtomicLong outdatedProofs = new AtomicLong();
    private final Map<Integer, Progress> remembered = new ConcurrentHashMap<>();
    private final Map<Integer, Progress> reports = new ConcurrentSkipListMap<>();
    private final BitSet filled = new BitSet();
    private List<Progress> echoes;
    private volatile BitSet begun;
    private final AtomicLong proofs = new AtomicLong();
    private volatile boolean hasSavedAny;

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
        hasSavedAny = !known.isEmpty();
        echoesFile = new SavedFile(loop, storage, ECHOES_FILE);
        byte[] echoed = echoesFile.load();
        echoes = echoed == null ? List.of() : Decoder.whole(echoed, in -> in.list(Progress::read));
    }

    /** Whether any kernel is known to have begun. */
    public boolean hasAnyBegun() {
        return !begun.isEmpty();
    }

    /** As {@link #hasAnyBegun}, once the disk has had its turn to save that. */
    public boolean hasSavedAny() {
        return hasSavedAny;
    }

    public boolean hasBegun(int kernel) {
        return begun.get(kernel);
    }

    /** How often the keepers have answered this process with a majority behind them. */
    public long proofs() {
        return proofs.get();
    }

    /** Has check-ins ask for one more, and returns how many there have been. */
    public long askForProof() {
        return outdatedProofs.accumulateAndGet(proofs.get(), Math::max);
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

    List<Progress> echoes() {
        return echoes;
    }

    byte[] begun() {
        return begun.toByteArray();
    }

    /** Whether the next answer must wait for a commit of the keepers. */
    boolean needsProof() {
        return proofs.get() <= outdatedProofs.get()
                || !reports.keySet().stream().allMatch(this::hasBegun);
    }

    /** Takes the keepers' answer, on the first loop. Returns whether a replica may have been waiting for it. */
    boolean hear(boolean isProven, byte[] kernels, List<Progress> progress) {
        progress.forEach(each -> remembered.put(each.kernel(), each));
        List<Progress> echoed = progress.stream()
                .filter(each -> each.kind() == Progress.Kind.ECHOED)
                .map(this::orFurtherEcho)
                .toList();
        if (!echoed.equals(echoes)) {
            echoes = echoed;
            echoesFile.save(new Encoder().list(echoed, Progress::write).finish());
        }
        boolean hasMore = learn(kernels);
        boolean isFirst = isProven && proofs.getAndIncrement() <= outdatedProofs.get();
        return hasMore || isFirst;
    }

    /** A keeper on an old folder may answer before it has been reminded. */
    private Progress orFurtherEcho(Progress told) {
        return echoes.stream()
                .filter(known -> known.kernel() == told.kernel() && known.isFurtherThan(told))
                .findFirst()
                .orElse(told);
    }

    /** Takes a bit for each kernel that has begun, on the first loop. Returns whether any was news. */
    boolean learn(byte[] kernels) {
        BitSet all = BitSet.valueOf(kernels);
        all.or(begun);
        boolean hasMore = !all.equals(begun);
        if (hasMore) {
            begun = all;
            file.save(all.toByteArray(), _ -> hasSavedAny = true);
        }
        return hasMore;
    }
}
