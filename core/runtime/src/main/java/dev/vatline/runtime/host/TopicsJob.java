package dev.vatline.runtime.host;

import dev.vatline.api.Table;
import java.util.List;

/**
 * The tables and parts by which a host gives topics to their subscribers. None has a row before cluster version 6.
 *
 * @param storiesToFile from version 7. Its name begins as that of {@code stories} does, so reading it takes the same role.
 */
record TopicsJob(
        Table<String, Subscriptions.Listing> subscriptions,
        Table<String, TopicFeeder.Readers> topicReaders,
        Table<HistoryIndex.Place, byte[]> stories,
        Table<HistoryIndex.Age, HistoryIndex.Place> turnAges,
        Table<UnfiledTurns.Slot, byte[]> storiesToFile) {
    static final List<Parts.Maker<?>> PARTS = List.of(
            new Parts.Maker<>(
                    Subscriptions.class,
                    parts -> new Subscriptions(parts.of(TopicsJob.class).subscriptions, parts.hosts)),
            new Parts.Maker<>(TopicFeeder.class, TopicsJob::feeder),
            new Parts.Maker<>(UnfiledTurns.class, TopicsJob::unfiled),
            new Parts.Maker<>(HistoryIndex.class, TopicsJob::index));

    private static HistoryIndex index(Parts parts) {
        TopicsJob job = parts.of(TopicsJob.class);
        return new HistoryIndex(job.stories, job.turnAges, parts.hosts);
    }

    private static UnfiledTurns unfiled(Parts parts) {
        return new UnfiledTurns(parts.of(TopicsJob.class).storiesToFile, parts.hosts);
    }

    static TopicFeeder feeder(Parts parts) {
        return new TopicFeeder(parts.of(TopicsJob.class).topicReaders, unfiled(parts), parts.hosts);
    }
}
