package dev.vatline.node.ahead;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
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

    /** By id. A notice can name every kernel of a region, so none of them is hashed or made an object. */
    private final List<Kernel> kernels = new ArrayList<>();

    private final IntSupplier kernelsInMap;
    private final Encoder out = new Encoder();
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
        add(batch.kernel(), batch.term(), batch.number());
    }

    /** Takes what {@link #newsFor} gave, which is a list of {@link BatchId}s. */
    void addAll(byte[] news) {
        Decoder.whole(news, in -> {
            for (int left = in.count(); left > 0; left--) {
                add(in.count(), in.amount(), in.amount());
            }
            return this;
        });
    }

    /** What has been learned since the last call for this kernel. */
    byte[] newsFor(int receiver) {
        long toldAt = learned;
        if (makeRoomFor(receiver)) {
            toldAt = kernels.get(receiver).toldAt;
            kernels.get(receiver).toldAt = learned;
        }
        int count = 0;
        for (Kernel known : kernels) {
            count += known.learnedAt > toldAt ? 1 : 0;
        }
        out.clear().number(count);
        for (int id = 0; id < kernels.size(); id++) {
            Kernel known = kernels.get(id);
            if (known.learnedAt > toldAt) {
                out.number(id).number(known.term).number(known.number);
            }
        }
        return out.finish();
    }

    private void add(int kernel, long term, long number) {
        if (!makeRoomFor(kernel)) {
            return;
        }
        Kernel known = kernels.get(kernel);
        if (term > known.term || (term == known.term && number > known.number)) {
            known.term = term;
            known.number = number;
            known.learnedAt = ++learned;
        }
    }

    /** Returns false for a kernel that this node's map does not have yet. */
    private boolean makeRoomFor(int id) {
        while (kernels.size() <= id && kernels.size() < kernelsInMap.getAsInt()) {
            kernels.add(new Kernel());
        }
        return id < kernels.size();
    }
}
