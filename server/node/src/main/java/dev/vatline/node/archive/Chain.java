package dev.vatline.node.archive;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.backup.BackupException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Writes {@link Item}s to numbered segments, each of which begins with the digest of the one before. */
final class Chain {
    /** The last segment that is stored, and its digest. That stands for all of the chain. */
    record End(long number, byte[] digest) {
        Encoder write(Encoder out) {
            return out.number(number).bytes(digest);
        }

        static End read(Decoder in) {
            return new End(in.amount(), in.bytes());
        }
    }

    final String name;

    private final ArchiveStore store;
    private final Encryption.Sealer sealer;
    private final String folder;
    private final int segmentBytes;
    private final Encoder items = new Encoder();
    private End end = new End(0, new byte[0]);

    /** A put that failed may yet take effect, so it is repeated with the same bytes. */
    private byte @Nullable [] unstored;

    Chain(ArchiveStore store, Encryption.Sealer sealer, String folder, String name, int segmentBytes) {
        this.store = store;
        this.sealer = sealer;
        this.folder = folder;
        this.name = name;
        this.segmentBytes = segmentBytes;
    }

    /** Reads the items of some segments, none of which can be trusted until this has returned. */
    static void read(
            ArchiveStore store,
            Encryption.Opener opener,
            LongFunction<String> names,
            long first,
            End last,
            Consumer<Item> action) {
        byte[] digest = null;
        for (long number = first; number <= last.number; number++) {
            String name = names.apply(number);
            byte[] sealed = Encryption.fetch(store, name);
            Decoder in = Encryption.open(opener, name, sealed);
            byte[] before = in.bytes();
            if (digest != null && !Arrays.equals(before, digest)) {
                throw new BackupException(
                        name + " does not follow " + names.apply(number - 1) + ": one has been replaced");
            }
            digest = Tokens.sha256(sealed);
            while (in.remaining() > 0) {
                action.accept(Item.read(in));
            }
        }
        if (!Arrays.equals(digest, last.digest)) {
            throw new BackupException(names.apply(last.number) + " is not the segment that the cut names");
        }
    }

    /** No item that is added from now on is in an earlier segment. */
    long nextNumber() {
        return end.number + 1;
    }

    /** It never fails, and leaves the item in memory. */
    void add(Item item) {
        item.write(items);
    }

    /** After this, less than a segment is left in memory. */
    void storeIfFull() {
        store(segmentBytes);
    }

    End storeAll() {
        store(1);
        return end;
    }

    private void store(int leastBytes) {
        while (unstored != null || items.size() >= leastBytes) {
            String object = ArchiveNames.segment(folder, name, nextNumber());
            if (unstored == null) {
                byte[] plain = items.finish();
                items.clear();
                unstored = Encryption.seal(
                        sealer,
                        object,
                        new Encoder()
                                .bytes(end.digest)
                                .raw(plain, 0, plain.length)
                                .finish());
            }
            store.put(object, unstored);
            end = new End(nextNumber(), Tokens.sha256(unstored));
            unstored = null;
        }
    }
}
