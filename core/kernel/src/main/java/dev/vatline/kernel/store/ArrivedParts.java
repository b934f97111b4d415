package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Names;
import dev.vatline.base.Part;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts that have come ahead of one message, from a kernel or a client. Each is written where it will stay. */
public final class ArrivedParts {
    private final Store store;
    private final int leastBytes;
    private final int mostBytes;
    private final List<BlobDraft> drafts = new ArrayList<>(0);
    private int count;
    private long announcedBytes;

    /** @param mostBytes the limit on a message's arrays together */
    public ArrivedParts(Store store, int mostBytes) {
        this(store, store.partBytes(), mostBytes);
    }

    /** @param leastBytes the size of the smallest array that may come apart from its message */
    public ArrivedParts(Store store, int leastBytes, int mostBytes) {
        this.leastBytes = leastBytes;
        this.mostBytes = mostBytes;
        this.store = store;
    }

    public int count() {
        return count;
    }

    /** Throws {@link MalformedException} if a part cannot be the next. */
    public void check(Part part) {
        BlobDraft open = unfinished();
        int length = part.bytes().length;
        if (open != null
                && (part.wholeBytes() != open.array().sizeBytes()
                        || length != Math.min(open.missingBytes(), open.array().partBytes()))) {
            throw new MalformedException("a part does not fit those before it");
        }
        if (open == null && length < Math.clamp(part.wholeBytes(), leastBytes, store.partBytes())) {
            throw new MalformedException("an array's first part has fewer than " + store.partBytes() + " bytes");
        }
        if (open == null && announcedBytes + part.wholeBytes() > mostBytes) {
            throw new MalformedException(
                    "a request of %d bytes or more is over the limit of %d that this node's heap allows"
                            .formatted(announcedBytes + part.wholeBytes(), mostBytes));
        }
    }

    /** {@linkplain #check Checks} a part, and writes it. */
    public void add(Part part) {
        check(part);
        if (unfinished() == null) {
            drafts.add(new BlobDraft(store, Names.NONE, part.wholeBytes(), part.bytes().length));
            announcedBytes += part.wholeBytes();
        }
        drafts.getLast().add(part.bytes());
        count++;
    }

    /** Reads the message, whose large arrays are those that have come. */
    public Decoder open(byte[] message) {
        Iterator<BlobDraft> rest = drafts.iterator();
        return new Decoder(message).fetchingLarge(_ -> {
            BlobDraft draft = rest.hasNext() ? rest.next() : null;
            if (draft == null || !draft.isWhole()) {
                throw new MalformedException("a message mentions an array that has not come");
            }
            return draft.array();
        });
    }

    /** As {@link #open(byte[])}, for a message that has itself come in parts, given the last. */
    public Decoder open(Part last) {
        BlobDraft open = unfinished();
        if (last.bytes().length != (open == null ? last.wholeBytes() : open.missingBytes())) {
            throw new MalformedException("a message's last part does not end it");
        }
        if (open == null) {
            return open(last.bytes());
        }
        ByteBuffer message = ByteBuffer.allocate(open.array().sizeBytes());
        for (int index = 0; index < open.parts(); index++) {
            message.put(open.array().part(index));
        }
        return open(message.put(last.bytes()).array());
    }

    /** Starts again. The arrays that no row has come to mention go at the end of this batch. */
    public void clear() {
        drafts.forEach(BlobDraft::close);
        drafts.clear();
        count = 0;
        announcedBytes = 0;
    }

    private @Nullable BlobDraft unfinished() {
        return drafts.isEmpty() || drafts.getLast().isWhole() ? null : drafts.getLast();
    }
}
