package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.kernel.turn.TopicLog;
import dev.vatline.kernel.turn.TopicReader;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Packed;
import dev.vatline.values.Values;
import dev.vatline.values.topic.Batch;
import dev.vatline.values.topic.Subscriber;
import dev.vatline.wire.Act;
import dev.vatline.wire.ReadPosition;
import dev.vatline.wire.TopicEntry;
import dev.vatline.wire.TurnNote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Gives one kernel's entries to each subscriber's service, one batch at a time. A position moves only when its batch has been answered,
 * so a subscriber never gets an entry before all earlier ones. A vat can arrive before the list of subscribers by which its older
 * entries were deleted. Nothing is sent until that list is here, since a subscriber that it drops would get a gap.
 */
record TopicFeeder(Table<String, Readers> topics, Hosts hosts) implements Calls.OfTopicFeeder, Steps.OfTopicFeeder {
    /** For each of a topic's subscribers, the id of its batch that is under way, or {@link #IDLE}. */
    record Readers(Map<String, Long> batches, long edition) {}

    /** A batch that is under way, and the position after it. */
    record Sent(String topic, String subscriber, long id, long next) {}

    private static final long IDLE = 0;
    private static final Duration REST = Duration.ofSeconds(5);
    private static final int TROUBLE_CHARS = 200;
    private static final int MOST_TOPICS = 10_000;

    /** A turn begins no batch past this, so that it stays within the limit of the smallest heap. */
    private static final int TURN_BYTES = 1 << 20;

    @Override
    public void offerEntries(String topic) {
        Readers readers = topics.get(topic);
        if (readers == null && topic.equals(TurnNote.TOPIC)) {
            readers = new Readers(new TreeMap<>(Map.of(HistoryIndex.NAME, IDLE)), 0);
        } else if (readers == null) {
            readers = new Readers(new TreeMap<>(), 0);
            var _ = hosts.awaitShardOf(topic).followTopic(topic, hosts.ownKernel(), 0);
        }
        offer(topic, readers, Map.of());
    }

    @Override
    public Promise<Void> setSubscribers(String topic, Set<String> subscribers, long edition) {
        Readers earlier = topics.get(topic);
        Readers readers = new Readers(earlier == null ? new TreeMap<>() : earlier.batches, edition);
        readers.batches.keySet().retainAll(subscribers);
        subscribers.forEach(subscriber -> readers.batches.putIfAbsent(subscriber, IDLE));
        offer(topic, readers, Map.of());
        return Promise.done();
    }

    @Override
    public void batchAnswered(Sent sent, Promise<?> answer) {
        if (answer.succeeded()) {
            goOn(sent, IDLE, new ReadPosition(sent.next, ""));
        } else {
            var failure = answer.failure().orElseThrow();
            String trouble = Outcomes.shorten(failure.type() + ": " + failure.message(), TROUBLE_CHARS);
            goOn(sent, sent.id, new ReadPosition(positionOf(sent).next(), trouble));
            hosts.after(REST).batchRested(sent);
        }
    }

    @Override
    public void batchRested(Sent sent) {
        goOn(sent, IDLE, positionOf(sent));
    }

    /** Tells the heirs of lost shards who reads their topics. */
    List<Promise<List<String>>> relist(List<Integer> heirs) {
        List<Promise<List<String>>> parts = new ArrayList<>();
        for (Table.Row<String, Readers> topic :
                topics.read(topics.all(), MOST_TOPICS).rows()) {
            int heir = heirs.get(hosts.shardNumber(topic.key()));
            if (heir >= 0 && !topic.key().equals(TurnNote.TOPIC)) {
                parts.add(hosts.at(heir)
                        .inheritTopic(
                                topic.key(),
                                Set.copyOf(topic.value().batches.keySet()),
                                hosts.ownKernel(),
                                topic.value().edition));
            }
        }
        return parts;
    }

    /** It does nothing for a subscriber that has gone since it was sent the batch, even if it is back. */
    private void goOn(Sent sent, long batch, ReadPosition position) {
        Readers readers = topics.get(sent.topic);
        if (readers != null && readers.batches.replace(sent.subscriber, sent.id, batch)) {
            offer(sent.topic, readers, Map.of(sent.subscriber, position));
        }
    }

    private void offer(String topic, Readers readers, Map<String, ReadPosition> moved) {
        TopicLog log = kernel().log(topic);
        Map<String, ReadPosition> positions = new TreeMap<>();
        long sentBytes = 0;
        boolean isAnyLeft = false;
        boolean isOutdated = readers.edition < log.edition();
        for (Map.Entry<String, Long> batch : readers.batches.entrySet()) {
            ReadPosition position = moved.getOrDefault(batch.getKey(), log.positionOf(batch.getKey()));
            positions.put(batch.getKey(), position);
            boolean isDue = !isOutdated && batch.getValue() == IDLE && position.next() < log.end();
            if (isDue && sentBytes < TURN_BYTES) {
                TopicReader.Page page = kernel().read(topic, position.next());
                sentBytes +=
                        page.entries().stream().mapToLong(TopicEntry::length).sum();
                batch.setValue(send(topic, batch.getKey(), page));
            } else if (isDue) {
                isAnyLeft = true;
            }
        }
        if (isAnyLeft) {
            hosts.at(hosts.ownKernel()).offerEntries(topic);
        } else if (isOutdated) {
            var _ = hosts.awaitShardOf(topic).followTopic(topic, hosts.ownKernel(), log.edition());
        }
        topics.put(topic, readers);
        boolean wakesHost = !isOutdated && readers.batches.containsValue(IDLE);
        hosts.scope().add(new Act.PassEntries(topic, positions, readers.edition, wakesHost), 0);
    }

    /** Returns the batch's id. */
    private long send(String topic, String subscriber, TopicReader.Page page) {
        Promise<?> answer = page.entries().isEmpty() || subscriber.equals(Subscriber.DISCARD)
                ? Promise.done()
                : deliver(topic, subscriber, page.entries());
        Sent sent = new Sent(topic, subscriber, hosts.uniqueId(), page.next());
        hosts.after(answer).batchAnswered(sent, answer);
        return sent.id;
    }

    private Promise<?> deliver(String topic, String subscriber, List<TopicEntry> entries) {
        if (topic.equals(TurnNote.TOPIC)) {
            return HistoryIndex.file(entries, hosts);
        }
        Batch batch = Batch.of(topic, entries);
        Packed message = Packed.of(Values.message(Subscriber.RECEIVE, List.of(batch), hosts.scope()), hosts.scope());
        return hosts.shardOf(subscriber)
                .findService(subscriber)
                .offer(Subscriber.laneOf(batch.topic(), hosts.ownKernel()), message);
    }

    private ReadPosition positionOf(Sent sent) {
        return kernel().log(sent.topic).positionOf(sent.subscriber);
    }

    private TopicReader kernel() {
        return hosts.scope().delivery().topics();
    }
}
