package dev.vatline.runtime.host;

import dev.vatline.api.Table;
import java.util.List;

/** The tables and parts by which a host gives topics to their subscribers. None has a row before cluster version 6. */
record TopicsJob(
        Table<String, Subscriptions.Listing> subscriptions,
        Table<String, TopicFeeder.Readers> topicReaders,
        Table<HistoryIndex.Place, byte[]> stories,
        Table<HistoryIndex.Age, HistoryIndex.Place> turnAges) {
    static final List<Parts.Maker<?>> PARTS = List.of(
            new Parts.Maker<>(
                    Subscriptions.class,
                    parts -> new Subscriptions(parts.of(TopicsJob.class).subscriptions, parts.hosts)),
            new Parts.Maker<>(TopicFeeder.class, TopicsJob::feeder),
            new Parts.Maker<>(HistoryIndex.class, TopicsJob::index));

    private static HistoryIndex index(Parts parts) {
        TopicsJob job = parts.of(TopicsJob.class);
        return new HistoryIndex(job.stories, job.turnAges, parts.hosts);
    }

    static TopicFeeder feeder(Parts parts) {
        return new TopicFeeder(parts.of(TopicsJob.class).topicReaders, parts.hosts);
    }
}
