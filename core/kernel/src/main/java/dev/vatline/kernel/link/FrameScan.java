package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.LargeArray;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.UnreadBlob;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the frames in a kernel's outboxes and at its gate, from rows that come in order. It has one bundle's bytes at a time,
 * and leaves out large values.
 */
public final class FrameScan {
    private record Unread(int peer, Bundle bundle) {}

    private final int self;

    /** The bundles whose frames are in a blob, by its number. */
    private final Map<Long, List<Unread>> unread = new HashMap<>();

    private @Nullable ByteBuffer parts;

    public FrameScan(int self) {
        this.self = self;
    }

    /** The object of a frame that this kernel has relayed, and that has yet to reach it, or {@code Names.NONE}. */
    public long relayedObject(Decoder parked) {
        return Gate.Parked.read(self, parked).relayedObject();
    }

    public List<Envelope> parked(Decoder in) {
        return Gate.Parked.read(self, in).all();
    }

    /** A large bundle's frames come later, with their blob. */
    public List<Envelope> bundle(Key key, byte[] row) {
        List<Long> blobs = new ArrayList<>();
        Bundle bundle = Bundle.read(UnreadBlob.open(row, blob -> {
            blobs.add(blob);
            return new byte[1];
        }));
        if (!bundle.arrays().isEmpty()) {
            blobs.add(((UnreadBlob) bundle.arrays().getLast()).number());
        }
        if (blobs.isEmpty()) {
            return bundle.open(self, (int) key.major());
        }
        unread.computeIfAbsent(blobs.getLast(), _ -> new ArrayList<>()).add(new Unread((int) key.major(), bundle));
        return List.of();
    }

    public List<Envelope> blob(Key key, byte[] bytes) {
        return Objects.requireNonNullElse(unread.remove(key.major()), List.<Unread>of()).stream()
                .flatMap(next -> filled(next.bundle, bytes).open(self, next.peer).stream())
                .toList();
    }

    public List<Envelope> blobPart(Key key, byte[] bytes) {
        List<Unread> waiting = unread.get(key.major());
        if (waiting == null) {
            return List.of();
        }
        if (key.minor() == 0) {
            parts = ByteBuffer.allocate(
                    waiting.getFirst().bundle.arrays().getLast().sizeBytes());
        }
        ByteBuffer whole = Objects.requireNonNull(parts).put(bytes);
        if (whole.hasRemaining()) {
            return List.of();
        }
        parts = null;
        byte[] frames = new byte[whole.capacity()];
        whole.get(0, frames);
        return blob(key, frames);
    }

    /** Whether every bundle has been opened. */
    public boolean isComplete() {
        return unread.isEmpty();
    }

    private static Bundle filled(Bundle bundle, byte[] frames) {
        List<LargeArray> arrays = new ArrayList<>(bundle.arrays());
        if (!arrays.isEmpty()) {
            arrays.set(arrays.size() - 1, LargeArray.of(frames, frames.length));
        }
        return new Bundle(bundle.firstSequence(), bundle.frames(), arrays.isEmpty() ? frames : bundle.inline(), arrays);
    }
}
