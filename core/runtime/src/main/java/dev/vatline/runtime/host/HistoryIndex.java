package dev.vatline.runtime.host;

import dev.vatline.api.Cursor;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.values.Uuids;
import dev.vatline.values.topic.Batch;
import dev.vatline.values.topic.Story;
import dev.vatline.wire.Requester;
import dev.vatline.wire.TopicEntry;
import dev.vatline.wire.TurnNote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The one subscriber of the history's topic. It keeps each recorded turn at the shard of its story's key, until the retention ends.
 *
 * @param ages the same turns, oldest first. A sweep is scheduled whenever it has any.
 */
record HistoryIndex(Table<Place, byte[]> stories, Table<Age, Place> ages, Hosts hosts)
        implements Calls.OfHistoryIndex, Steps.OfHistoryIndex {
    /** A repeated entry has the same place. */
    record Place(String key, long timeMillis, int depth, UUID id) {}

    record Age(long timeMillis, UUID id) {}

    /** As the topic's subscriber. */
    static final String NAME = "index";

    private static final Duration SWEEP_EVERY = Duration.ofHours(1);
    private static final int SWEPT_TURNS = 500;
    private static final int PAGE_TURNS = 200;

    /** With {@link #TURNS_AT_ONCE} of the largest turns more, a page is still a value that the smallest heap allows. */
    private static final int PAGE_BYTES = 512 << 10;

    private static final int TURNS_AT_ONCE = 10;

    /** Sends each entry to its key's shard. */
    static Promise<Void> file(List<TopicEntry> entries, Hosts hosts) {
        List<Promise<Void>> parts = entries.stream()
                .collect(Collectors.groupingBy(
                        entry -> hosts.topology().kernelOfName(storyOf(entry).key()),
                        TreeMap::new,
                        Collectors.toList()))
                .entrySet()
                .stream()
                .map(shard -> hosts.at(shard.getKey()).keepTurns(Batch.of(TurnNote.TOPIC, shard.getValue())))
                .toList();
        return hosts.after(parts).allKept(parts);
    }

    @Override
    public Promise<Void> keepTurns(Batch batch) {
        if (oldest(1).isEmpty()) {
            hosts.after(SWEEP_EVERY).sweepTurns();
        }
        for (TopicEntry entry : batch.list()) {
            Requester.Story story = storyOf(entry);
            Place place = new Place(story.key(), entry.timeMillis(), story.depth(), Uuids.keyOf(entry.id()));
            Encoder out = new Encoder();
            entry.write(out);
            stories.put(place, out.finish());
            ages.put(new Age(place.timeMillis, place.id), place);
        }
        return Promise.done();
    }

    @Override
    public Promise<Story> readStory(String key, Optional<Cursor> rest) {
        List<TopicEntry> entries = new ArrayList<>();
        long bytes = 0;
        Optional<Cursor> next = rest.or(() -> Optional.of(stories.startingWith(key)));
        while (next.isPresent() && entries.size() < PAGE_TURNS && bytes < PAGE_BYTES) {
            Table.Page<Place, byte[]> page = stories.read(next.get(), TURNS_AT_ONCE);
            for (Table.Row<Place, byte[]> row : page.rows()) {
                entries.add(Decoder.whole(row.value(), TopicEntry::read));
                bytes += row.value().length;
            }
            next = page.hasMore() ? Optional.of(page.rest()) : Optional.empty();
        }
        // Any lost kernel may have had turns of any story that it had yet to file.
        boolean mayLackTurns =
                IntStream.range(0, hosts.topology().regions().size()).anyMatch(hosts.topology()::isAbandoned);
        return Promise.of(new Story(Batch.of(TurnNote.TOPIC, entries), next, mayLackTurns));
    }

    /** It also waits for the retention to have really passed, so a clock that leaps deletes nothing. */
    @Override
    public void sweepTurns() {
        long keptMillis = hosts.topology().historyMillis();
        List<Table.Row<Age, Place>> over = oldest(SWEPT_TURNS).stream()
                .takeWhile(row -> hosts.scope().delivery().hasElapsed(row.key().timeMillis, keptMillis))
                .toList();
        for (Table.Row<Age, Place> row : over) {
            ages.remove(row.key());
            stories.remove(row.value());
        }
        if (!oldest(1).isEmpty()) {
            hosts.after(over.isEmpty() ? SWEEP_EVERY : Duration.ZERO).sweepTurns();
        }
    }

    private List<Table.Row<Age, Place>> oldest(int most) {
        return ages.read(ages.all(), most).rows();
    }

    private static Requester.Story storyOf(TopicEntry entry) {
        return Objects.requireNonNull(Objects.requireNonNull(entry.requester()).story());
    }
}
