package dev.vatline.node.ahead;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * How far one replica knows each kernel's last term to be stored, and which of that is news to each neighbour. A replica passes
 * this on without waiting for anything, so it gets round a machine that is slow. Any of it may be lost or forgotten.
 */
final class StoredBatches {
    private static final class Kernel {
        long term;
        long number;

        /** When this was learned, and when that kernel was last given the news. Both count what has been learned. */
        long learnedAt;

        long toldAt;
    }

    /** By id. A notice can name every kernel of a region, so these are not hashed. */
    private final List<Kernel> kernels = new ArrayList<>();

    private final IntSupplier kernelsInMap;
    private long learned;

    StoredBatches(IntSupplier kernelsInMap) {
        this.kernelsInMap = kernelsInMap;
    }

    boolean has(BatchId batch) {
        if (batch.kernel() >= kernels.size()) {
            return false;
        }
        Kernel known = kernels.get(batch.kernel());
        return batch.term() == known.term && batch.number() <= known.number;
    }

    /** The earlier batches of its term are stored too. */
    void add(BatchId batch) {
        if (!makeRoomFor(batch.kernel())) {
            return;
        }
        Kernel known = kernels.get(batch.kernel());
        if (batch.term() > known.term || (batch.term() == known.term && batch.number() > known.number)) {
            known.term = batch.term();
            known.number = batch.number();
            known.learnedAt = ++learned;
        }
    }

    /** What has been learned since the last call for this kernel. */
    List<BatchId> newsFor(int receiver) {
        List<BatchId> news = new ArrayList<>();
        if (makeRoomFor(receiver)) {
            long toldAt = kernels.get(receiver).toldAt;
            kernels.get(receiver).toldAt = learned;
            for (int id = 0; id < kernels.size(); id++) {
                Kernel known = kernels.get(id);
                if (known.learnedAt > toldAt) {
                    news.add(new BatchId(id, known.term, known.number));
                }
            }
        }
        return news;
    }

    /** Returns false for a kernel that this node's map does not have yet. */
    private boolean makeRoomFor(int id) {
        while (kernels.size() <= id && kernels.size() < kernelsInMap.getAsInt()) {
            kernels.add(new Kernel());
        }
        return id < kernels.size();
    }
}
