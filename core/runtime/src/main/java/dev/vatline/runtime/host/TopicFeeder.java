package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.base.Versions;
import dev.vatline.kernel.turn.TopicLog;
import dev.vatline.kernel.turn.TopicReader;
import dev.vatline.runtime.service.Service;
import dev.vatline.values.Outcomes;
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
import java.util.Optional;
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

    /**
     * A batch that is under way, and the position after it.
     *
     * @param size from cluster version 7 on
     */
    record Sent(String topic, String subscriber, long id, long next, Optional<Size> size) {
        /** A batch may have failed for its size. That grows back slowly, so that a receiver's limit is seldom met again. */
        int mostAfter(boolean wasTaken) {
            return size.map(it -> wasTaken ? it.most + it.most / 8 + 1 : it.entries / 2)
                    .map(most -> Math.clamp(most, 1, TopicReader.MOST_ENTRIES))
                    .orElse(TopicReader.MOST_ENTRIES);
        }
    }

    /** How many entries a batch has, and how many it was allowed. */
    record Size(int entries, int most) {}

    /** Where a subscriber's next batch begins, and how many entries it may have. */
    private record Next(ReadPosition position, int mostEntries) {}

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
        readers.batches.forEach((subscriber, batch) -> {
            if (batch != IDLE && !subscribers.contains(subscriber)) {
                withdraw(topic, subscriber);
            }
        });
        readers.batches.keySet().retainAll(subscribers);
        subscribers.forEach(subscriber -> readers.batches.putIfAbsent(subscriber, IDLE));
        offer(topic, readers, Map.of());
        return Promise.done();
    }

    @Override
    public void batchAnswered(Sent sent, Promise<?> answer) {
        if (answer.succeeded()) {
            goOn(sent, IDLE, new Next(new ReadPosition(sent.next, ""), sent.mostAfter(true)));
            return;
        }
        var failure = answer.failure().orElseThrow();
        String trouble = Outcomes.shorten(failure.type() + ": " + failure.message(), TROUBLE_CHARS);
        Next again = new Next(new ReadPosition(positionOf(sent).next(), trouble), sent.mostAfter(false));
        if (failure.details().equals(Service.GIVEN_BACK)) {
            goOn(sent, IDLE, again);
        } else {
            goOn(sent, sent.id, again);
            hosts.after(REST).batchRested(sent);
        }
    }

    @Override
    public void batchRested(Sent sent) {
        goOn(sent, IDLE, new Next(positionOf(sent), sent.mostAfter(false)));
    }

    private void withdraw(String topic, String subscriber) {
        if (isAtVersionSeven() && !subscriber.equals(Subscriber.DISCARD)) {
            Promise<Void> answer = serviceOf(subscriber).withdraw(Subscriber.laneOf(topic, hosts.ownKernel()));
            hosts.after(answer).batchWithdrawn(answer);
        }
    }

    /** A service that has ended has no batch left, so that failure is not for the operator's list. */
    @Override
    public void batchWithdrawn(Promise<Void> answer) {
        var _ = answer.failure();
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
    private void goOn(Sent sent, long batch, Next next) {
        Readers readers = topics.get(sent.topic);
        if (readers != null && readers.batches.replace(sent.subscriber, sent.id, batch)) {
            offer(sent.topic, readers, Map.of(sent.subscriber, next));
        }
    }

    private void offer(String topic, Readers readers, Map<String, Next> moved) {
        TopicLog log = kernel().log(topic);
        Map<String, ReadPosition> positions = new TreeMap<>();
        long sentBytes = 0;
        boolean isAnyLeft = false;
        boolean isOutdated = readers.edition < log.edition();
        for (Map.Entry<String, Long> batch : readers.batches.entrySet()) {
            Next next = moved.getOrDefault(
                    batch.getKey(), new Next(log.positionOf(batch.getKey()), TopicReader.MOST_ENTRIES));
            ReadPosition position = next.position;
            positions.put(batch.getKey(), position);
            boolean isDue = !isOutdated && batch.getValue() == IDLE && position.next() < log.end();
            if (isDue && sentBytes < TURN_BYTES) {
                TopicReader.Page page = kernel().read(topic, position.next(), next.mostEntries);
                sentBytes +=
                        page.entries().stream().mapToLong(TopicEntry::length).sum();
                batch.setValue(send(topic, batch.getKey(), page, next.mostEntries));
            } else if (isDue) {
                isAnyLeft = true;
            }
        }
        if (isAnyLeft) {
            hosts.at(hosts.ownKernel()).offerEntries(topic);
        } else if (isOutdated) {
            var _ = hosts.awaitShardOf(topic).followTopic(topic, hosts.ownKernel(), log.edition());
        }
        // The next entry of a topic that is forgotten has this ask for its list again.
        boolean isForgotten = readers.batches.isEmpty() && log.start() == log.end();
        if (isForgotten) {
            topics.remove(topic);
        } else {
            topics.put(topic, readers);
        }
        boolean wakesHost = isForgotten || (!isOutdated && readers.batches.containsValue(IDLE));
        hosts.scope().add(new Act.PassEntries(topic, positions, readers.edition, wakesHost), 0);
    }

    /** Returns the batch's id. */
    private long send(String topic, String subscriber, TopicReader.Page page, int most) {
        Promise<?> answer = page.entries().isEmpty() || subscriber.equals(Subscriber.DISCARD)
                ? Promise.done()
                : deliver(topic, subscriber, page);
        Optional<Size> size = Optional.of(new Size(page.entries().size(), most)).filter(_ -> isAtVersionSeven());
        Sent sent = new Sent(topic, subscriber, hosts.uniqueId(), page.next(), size);
        hosts.after(answer).batchAnswered(sent, answer);
        return sent.id;
    }

    private Promise<?> deliver(String topic, String subscriber, TopicReader.Page page) {
        if (topic.equals(TurnNote.TOPIC)) {
            return HistoryIndex.file(page.entries(), hosts);
        }
        Batch batch = Batch.of(topic, page.entries());
        if (isAtVersionSeven()) {
            batch = batch.withPrograms(
                    page.programs().stream().map(hosts::programOf).toList());
        }
        return serviceOf(subscriber).offer(Subscriber.laneOf(topic, hosts.ownKernel()), batch.message(hosts.scope()));
    }

    private Service serviceOf(String subscriber) {
        return hosts.shardOf(subscriber).findService(subscriber);
    }

    private boolean isAtVersionSeven() {
        return hosts.topology().clusterVersion() >= Versions.V7;
    }

    private ReadPosition positionOf(Sent sent) {
        return kernel().log(sent.topic).positionOf(sent.subscriber);
    }

    private TopicReader kernel() {
        return hosts.scope().delivery().topics();
    }
}
