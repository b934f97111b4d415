package dev.vatline.node.archive;

import dev.vatline.node.backup.BackupException;
import java.util.Optional;
import java.util.Set;

/** Looks whether a store still has the segments of a chain. Each look reads a few pages of its listing, from where the last ended, and round again. */
final class SegmentWatch {
    private static final int MOST_PAGES = 8;

    private final ArchiveStore store;
    private final String folder;
    private final String chain;
    private final long first;
    private long next;

    SegmentWatch(ArchiveStore store, String folder, String chain, long first) {
        this.store = store;
        this.folder = folder;
        this.chain = chain;
        this.first = first;
        next = first;
    }

    /**
     * The name of a segment that is gone.
     *
     * @param last of those that are stored
     * @throws BackupException if the store has a segment and does not list it, since a restore finds its cut by a listing
     */
    Optional<String> findLoss(long last) {
        // This one goes first when another archiver prunes the chain, or the store is emptied, unmounted or expired.
        if (!store.has(nameOf(first))) {
            return Optional.of(nameOf(first));
        }
        for (int pages = 0; pages < MOST_PAGES && next <= last; pages++) {
            ArchiveStore.Page page = store.page(folder + "/" + chain, nameOf(next - 1));
            Set<String> listed = Set.copyOf(page.names());
            while (next <= last && listed.contains(nameOf(next))) {
                next++;
            }
            boolean isAtEndOfPage = !page.isLast() && page.names().getLast().equals(nameOf(next - 1));
            if (next <= last && !isAtEndOfPage) {
                return Optional.of(requireGone(nameOf(next)));
            }
        }
        next = next > last ? first : next;
        return Optional.empty();
    }

    private String requireGone(String name) {
        if (store.has(name)) {
            throw new BackupException(
                    "%s has %s and does not list it, so a restore would find no cut. A bucket's prefix may begin with a slash, or have an empty or dotted part"
                            .formatted(store, name));
        }
        return name;
    }

    private String nameOf(long number) {
        return ArchiveNames.segment(folder, chain, number);
    }
}
