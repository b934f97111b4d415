package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Limits;
import dev.vatline.kernel.store.ArrivedParts;
import dev.vatline.kernel.store.Store;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The chunks of the bundles that have begun to arrive. They are kept only in order, since one that follows a lost one will be
 * sent again with it. A new leader starts with none.
 */
final class ArrivedChunks {
    private final Store store;

    /** By each bundle's first position. */
    private final NavigableMap<Long, ArrivedParts> bundles = new TreeMap<>();

    ArrivedChunks(Store store) {
        this.store = store;
    }

    /** Checks a chunk of a new bundle, and changes nothing. Returns the bundle's frames if the chunk ends it. */
    List<Envelope> open(int peer, Chunk chunk) {
        Decoder in;
        if (chunk.isSkip()) {
            return List.of();
        } else if (chunk.count() == 1) {
            in = new Decoder(chunk.bytes());
        } else if (!isNext(peer, chunk)) {
            return List.of();
        } else if (chunk.isLast()) {
            in = partsOf(peer, chunk).open(chunk.part());
        } else {
            partsOf(peer, chunk).check(chunk.part());
            return List.of();
        }
        return Envelope.readAll(peer, store.kernel(), chunk.firstSequence(), chunk.frames(), in);
    }

    /** Keeps a chunk that has been opened and did not end its bundle, if it is the next. */
    void add(int peer, Chunk chunk) {
        if (!chunk.isLast() && isNext(peer, chunk)) {
            ArrivedParts parts = partsOf(peer, chunk);
            bundles.put(Position.of(peer, chunk.firstSequence()), parts);
            parts.add(chunk.part());
        }
    }

    /** Forgets the bundle that a chunk has ended. */
    void remove(int peer, Chunk last) {
        if (last.count() > 1) {
            Objects.requireNonNull(bundles.remove(Position.of(peer, last.firstSequence())))
                    .clear();
        }
    }

    void removeAfter(int peer, long sequence) {
        SortedMap<Long, ArrivedParts> ofPeer =
                bundles.subMap(Position.of(peer, sequence), false, Position.last(peer), false);
        ofPeer.values().forEach(ArrivedParts::clear);
        ofPeer.clear();
    }

    private boolean isNext(int peer, Chunk chunk) {
        return partsOf(peer, chunk).count() == chunk.index();
    }

    private ArrivedParts partsOf(int peer, Chunk chunk) {
        ArrivedParts parts = bundles.get(Position.of(peer, chunk.firstSequence()));
        return parts == null ? new ArrivedParts(store, 1, Limits.PACKET_BYTES) : parts;
    }
}
