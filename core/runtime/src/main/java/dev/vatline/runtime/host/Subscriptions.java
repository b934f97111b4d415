package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import dev.vatline.values.directory.FrontDesk.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The subscribers of the topics whose names hash to one host. A kernel deletes no entry until it has had a topic's list, and gets every
 * later change. So none deletes an entry that a subscriber lacks, once that subscription has been answered.
 */
record Subscriptions(Table<String, Listing> topics, Hosts hosts)
        implements Calls.OfSubscriptions, Steps.OfSubscriptions {
    /** Who reads a topic, and the kernels that have a copy of that list. Each change makes a later edition. */
    record Listing(Set<String> subscribers, Set<Integer> kernels, long edition) {
        Listing withEditionAtLeast(long least) {
            return new Listing(subscribers, kernels, Math.max(edition, least));
        }
    }

    /** Each has a position in one row of every kernel, which every batch rewrites. */
    private static final int MOST_SUBSCRIBERS = 32;

    private static final int PAGE_ROWS = 1000;

    @Override
    public Promise<Void> setSubscription(String topic, String subscriber, boolean isWanted) {
        if (hosts.topology().isRepairing()) {
            throw new Refusal("subscribers cannot change until `vatline abandon` has finished");
        }
        Listing listing = listing(topic);
        if (!isWanted && !listing.subscribers.remove(subscriber)) {
            throw new Refusal(subscriber + " is no subscriber of " + topic);
        } else if (isWanted && listing.subscribers.add(subscriber) && listing.subscribers.size() > MOST_SUBSCRIBERS) {
            throw new Refusal("a topic can have " + MOST_SUBSCRIBERS + " subscribers");
        }
        if (isWanted) {
            // If this shard is abandoned, its heir has only the survivors' copies of the list.
            // An alias's host lives in another kernel, whose log it would feed to the subscribers a second time.
            hosts.liveKernels()
                    .filter(kernel -> hosts.topology().successorOf(kernel) == kernel)
                    .forEach(listing.kernels::add);
        }
        return publish(topic, listing.withEditionAtLeast(listing.edition + 1));
    }

    @Override
    public Promise<Void> followTopic(String topic, int kernel, long leastEdition) {
        // An heir may not have heard of its lost shard's last edition.
        Listing listing = listing(topic).withEditionAtLeast(leastEdition);
        listing.kernels.add(kernel);
        topics.put(topic, listing);
        // Until the last repair, an heir may have only some of its lost shard's list.
        return hosts.topology().isRepairing()
                ? hosts.after(Relisting.REPAIR_POLL).followTopic(topic, kernel, leastEdition)
                : hosts.at(kernel).setSubscribers(topic, listing.subscribers, listing.edition);
    }

    @Override
    public Promise<List<String>> inheritTopic(String topic, Set<String> subscribers, int kernel, long edition) {
        Listing listing = listing(topic);
        listing.subscribers.addAll(subscribers);
        topics.put(topic, listing);
        var _ = followTopic(topic, kernel, edition);
        return Promise.of(List.of());
    }

    @Override
    public Promise<List<Subscription>> listSubscriptionsOfShard() {
        List<Subscription> all = new ArrayList<>();
        // A topic keeps its row, for its edition, after its last subscriber has gone.
        Table.Page<String, Listing> page = new Table.Page<>(List.of(), topics.all(), true);
        while (page.hasMore()) {
            page = topics.read(page.rest(), PAGE_ROWS);
            page.rows()
                    .forEach(row ->
                            row.value().subscribers.forEach(name -> all.add(new Subscription(row.key(), name))));
        }
        return Promise.of(all);
    }

    private Promise<Void> publish(String topic, Listing listing) {
        listing.kernels.removeIf(hosts.topology()::isAbandoned);
        topics.put(topic, listing);
        List<Promise<Void>> parts = listing.kernels.stream()
                .map(kernel -> hosts.at(kernel).setSubscribers(topic, listing.subscribers, listing.edition))
                .toList();
        return hosts.after(parts).allKept(parts);
    }

    private Listing listing(String topic) {
        return topics.getOrDefault(topic, new Listing(new TreeSet<>(), new TreeSet<>(), 0));
    }
}
