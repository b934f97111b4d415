package dev.vatline.runtime.host;

import dev.vatline.api.Cursor;
import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One shard's part of a list, as far as it has got. A name that has requests under way is described in its turn behind
 * them, so a list shows all that was sent before it.
 *
 * @param after the last name that has been looked at, or empty once there are no more
 * @param awaited the entries of the names that had to wait
 */
record ShardListing(
        String prefix,
        Optional<String> after,
        int limit,
        Reach reach,
        List<Directory.Entry> found,
        List<Promise<List<Directory.Entry>>> awaited) {
    private static final int ROWS_READ_AT_ONCE = 1000;
    private static final int MOST_AWAITED = 5000;

    static ShardListing start(String prefix, String after, int limit, Reach reach) {
        return new ShardListing(prefix, Optional.of(after), limit, reach, List.of(), List.of());
    }

    Promise<List<Directory.Entry>> finish(Shard shard) {
        if (!awaited.stream().allMatch(Promise::isSettled)) {
            return shard.hosts().after(awaited).goOnListing(this);
        }
        var listing = new ShardListing(prefix, after, limit, reach, entries(), List.of());
        if (!awaited.isEmpty() && listing.lacksNames()) {
            throw new Refusals.ListOvertaken();
        }
        // A later turn would see later requests, so this one reads on as if all the names that must wait were gone.
        for (int rows = limit;
                listing.lacksNames() && listing.awaited.size() < MOST_AWAITED;
                rows = ROWS_READ_AT_ONCE) {
            listing = listing.read(shard, rows);
        }
        return listing.awaited.isEmpty() ? Promise.of(listing.entries()) : listing.finish(shard);
    }

    private boolean lacksNames() {
        return found.size() < limit && after.isPresent();
    }

    private List<Directory.Entry> entries() {
        return Stream.concat(found.stream(), awaited.stream().flatMap(entry -> entry.get().stream()))
                .filter(entry -> reach.covers(entry.name(), entry.program()))
                .sorted(Comparator.comparing(Directory.Entry::name, PageOfNames.NAME_ORDER))
                .limit(limit)
                .toList();
    }

    private ShardListing read(Shard shard, int rows) {
        String from = after.orElseThrow();
        Table.Page<String, Shard.Listing> vats = page(shard.vats(), from, rows);
        Table.Page<String, ?> queues = page(shard.queues(), from, rows);
        Optional<String> last = Stream.<Table.Page<String, ?>>of(vats, queues)
                .filter(Table.Page::hasMore)
                .map(page -> page.rows().getLast().key())
                .min(PageOfNames.NAME_ORDER);
        Set<String> waiting = new LinkedHashSet<>();
        queues.rows().stream()
                .map(Table.Row::key)
                .filter(name -> isWithin(name, last))
                .forEach(waiting::add);
        List<Directory.Entry> entries = new ArrayList<>(found);
        for (Table.Row<String, Shard.Listing> row : vats.rows()) {
            if (isWithin(row.key(), last) && !waiting.contains(row.key())) {
                if (!shard.isBuilt(row.value().root())) {
                    waiting.add(row.key());
                } else if (reach.covers(
                        row.key(), shard.hosts().programOf(row.value().program()))) {
                    entries.add(shard.entry(row.key(), row.value()));
                }
            }
        }
        return new ShardListing(
                prefix,
                last,
                limit,
                reach,
                entries.subList(0, Math.min(limit, entries.size())),
                Stream.concat(awaited.stream(), waiting.stream().map(shard.held()::describe))
                        .toList());
    }

    private static boolean isWithin(String name, Optional<String> last) {
        return last.isEmpty() || PageOfNames.NAME_ORDER.compare(name, last.get()) <= 0;
    }

    private <V> Table.Page<String, V> page(Table<String, V> table, String from, int rows) {
        Cursor range = table.startingWith(prefix);
        byte[] past = table.range(from + '\0', null).from();
        return table.read(
                Arrays.compareUnsigned(past, range.from()) > 0 ? new Cursor(past, range.to(), false) : range, rows);
    }
}
