package dev.vatline.runtime.host;

import dev.vatline.api.Cursor;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Versions;
import dev.vatline.kernel.turn.TopicReader;
import dev.vatline.values.topic.Batch;
import dev.vatline.wire.TopicEntry;
import dev.vatline.wire.TurnNote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Takes one kernel's recorded turns to the shards of their stories. A batch that some shard is slow to answer goes into a queue for
 * each shard, so one that is out of reach holds up no other story and fills no vat's quota. Filing a turn twice does no harm.
 *
 * @param queues a shard has rows here just when one page of them is under way, or resting after a failure
 */
record UnfiledTurns(Table<Slot, byte[]> queues, Hosts hosts) implements Steps.OfUnfiledTurns {
    record Slot(int kernel, long id) {}

    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration REST = Duration.ofSeconds(5);
    private static final int PAGE_TURNS = 500;
    private static final int PAGE_BYTES = 256 << 10;
    private static final int TURNS_AT_ONCE = 10;

    /** Takes the batch at the index's position. That may move once the result has succeeded. */
    Promise<Void> file(List<TopicEntry> entries) {
        List<Promise<Void>> parts = new ArrayList<>();
        byShard(entries).forEach((kernel, some) -> {
            if (isEmpty(kernel)) {
                parts.add(send(kernel, some));
            } else {
                enqueue(kernel, some);
            }
        });
        Promise<Void> kept = hosts.after(parts).allKept(parts);
        return hosts.topology().clusterVersion() < Versions.V7
                ? kept
                : hosts.within(PATIENCE, kept).queueUnlessKept(kept);
    }

    /** The position has not moved, so a batch read from there has all the first one's entries whose vats are still here. */
    @Override
    public Promise<Void> queueUnlessKept(Promise<Void> kept) {
        if (!kept.succeeded()) {
            hosts.after(kept).queuedBatchEnded(kept);
            TopicReader topics = hosts.scope().delivery().topics();
            long position =
                    topics.log(TurnNote.TOPIC).positionOf(HistoryIndex.NAME).next();
            byShard(topics.read(TurnNote.TOPIC, position).entries()).forEach(this::enqueue);
        }
        return Promise.done();
    }

    /** Its failure is not for the operator, since its turns are in the queues. */
    @Override
    public void queuedBatchEnded(Promise<Void> kept) {
        var _ = kept.failure();
    }

    @Override
    public void turnsAnswered(int kernel, List<Long> ids, Promise<Void> kept) {
        if (kept.failure().isEmpty()) {
            ids.forEach(id -> queues.remove(new Slot(kernel, id)));
            sendTurns(kernel);
        } else {
            hosts.after(REST).sendTurns(kernel);
        }
    }

    private void enqueue(int kernel, List<TopicEntry> entries) {
        boolean isIdle = isEmpty(kernel);
        for (TopicEntry entry : entries) {
            Encoder out = new Encoder();
            entry.write(out);
            queues.put(new Slot(kernel, hosts.uniqueId()), out.finish());
        }
        if (isIdle) {
            sendTurns(kernel);
        }
    }

    /** The shard may have an heir by now, or several. */
    @Override
    public void sendTurns(int kernel) {
        List<Long> ids = new ArrayList<>();
        List<TopicEntry> page = new ArrayList<>();
        long bytes = 0;
        Optional<Cursor> next = Optional.of(queues.startingWith(kernel));
        while (next.isPresent() && page.size() < PAGE_TURNS && bytes < PAGE_BYTES) {
            Table.Page<Slot, byte[]> rows = queues.read(next.get(), TURNS_AT_ONCE);
            for (Table.Row<Slot, byte[]> row : rows.rows()) {
                ids.add(row.key().id);
                page.add(Decoder.whole(row.value(), TopicEntry::read));
                bytes += row.value().length;
            }
            next = rows.hasMore() ? Optional.of(rows.rest()) : Optional.empty();
        }
        if (!page.isEmpty()) {
            List<Promise<Void>> parts = new ArrayList<>();
            byShard(page).forEach((shard, some) -> parts.add(send(shard, some)));
            Promise<Void> kept = hosts.after(parts).allKept(parts);
            hosts.after(kept).turnsAnswered(kernel, ids, kept);
        }
    }

    private boolean isEmpty(int kernel) {
        return queues.read(queues.startingWith(kernel), 1).rows().isEmpty();
    }

    private Promise<Void> send(int kernel, List<TopicEntry> entries) {
        return hosts.at(kernel).keepTurns(Batch.of(TurnNote.TOPIC, entries));
    }

    private Map<Integer, List<TopicEntry>> byShard(List<TopicEntry> entries) {
        return entries.stream()
                .collect(Collectors.groupingBy(
                        entry -> hosts.topology()
                                .kernelOfName(HistoryIndex.storyOf(entry).key()),
                        TreeMap::new,
                        Collectors.toList()));
    }
}
