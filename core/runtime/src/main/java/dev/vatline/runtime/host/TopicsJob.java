package dev.vatline.runtime.host;

import dev.vatline.api.Table;
import java.util.List;

/** The tables and parts by which a host gives topics to their subscribers. None has a row before cluster version 6. */
record TopicsJob(Table<String, Subscriptions.Listing> subscriptions, Table<String, TopicFeeder.Readers> topicReaders) {
    static final List<Parts.Maker<?>> PARTS = List.of(
            new Parts.Maker<>(
                    Subscriptions.class,
                    parts -> new Subscriptions(parts.of(TopicsJob.class).subscriptions, parts.hosts)),
            new Parts.Maker<>(TopicFeeder.class, TopicsJob::feeder));

    static TopicFeeder feeder(Parts parts) {
        return new TopicFeeder(parts.of(TopicsJob.class).topicReaders, parts.hosts);
    }
}
