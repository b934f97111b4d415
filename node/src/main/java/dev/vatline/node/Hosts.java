package dev.vatline.node;

import dev.vatline.node.charter.Charter;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Seat;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps one loop's replicas the same as those that the charter gives it. */
final class Hosts {
    private final Node node;
    private final Shard shard;
    private final SplittableRandom seeds;
    private final Map<Integer, Host> hosts = new TreeMap<>();

    /** Groups whose files are still being closed, and so cannot be opened again yet. */
    private final Set<Integer> closing = new HashSet<>();

    private boolean isStopping;
    private @Nullable Runnable whenClosed;

    Hosts(Node node, Shard shard, SplittableRandom seeds) {
        this.node = node;
        this.shard = shard;
        this.seeds = seeds;
    }

    @Nullable
    Host get(int group) {
        return hosts.get(group);
    }

    List<Host> all() {
        return List.copyOf(hosts.values());
    }

    PeerMessage.Leader leaderOf(int group) {
        Host host = hosts.get(group);
        return host == null ? new PeerMessage.Leader(group, ClusterMap.NOBODY, 0) : host.leader();
    }

    void forget(int group, ClientPort client) {
        Host host = hosts.get(group);
        if (host != null) {
            host.forget(client);
        }
    }

    void followCharter() {
        if (isStopping) {
            return;
        }
        for (Host host : all()) {
            if (!isOurs(node.self.charter().seat(host.group))) {
                retire(host, Host::close);
            }
        }
        Charter charter = node.self.charter();
        Set<Integer> removed = charter.map().nodes().stream()
                .filter(member -> member.standing() == ClusterMap.Standing.REMOVED)
                .map(ClusterMap.Member::id)
                .collect(Collectors.toUnmodifiableSet());
        for (Seat seat : charter.seats()) {
            if (isOurs(seat) && !closing.contains(seat.kernel())) {
                hosts.computeIfAbsent(seat.kernel(), group -> new Host(node, shard, group, seeds.nextLong()))
                        .follow(
                                charter.version(),
                                seat,
                                removed,
                                node.steward.witnesses.allowFounding(charter, seat.kernel()));
            }
        }
    }

    /** Closes a replica and opens it again, which is how uncommitted rows are dropped. */
    void reopen(Host host) {
        if (!isStopping && host.equals(hosts.get(host.group))) {
            retire(host, Host::close);
        }
    }

    /** Deletes the files of a replica that has moved away. */
    void discard(int group) {
        if (!isStopping
                && node.self.id() != ClusterMap.NOBODY
                && node.self.charter().seat(group) != null
                && !isOurs(node.self.charter().seat(group))
                && !hosts.containsKey(group)
                && !closing.contains(group)) {
            retire(new Host(node, shard, group, seeds.nextLong()), Host::destroy);
        }
    }

    void handOver(Runnable then) {
        isStopping = true;
        int[] remaining = {hosts.size() + 1};
        Runnable countDown = () -> {
            if (--remaining[0] == 0) {
                then.run();
            }
        };
        all().forEach(host -> host.handOver(countDown));
        countDown.run();
    }

    void close(Runnable then) {
        isStopping = true;
        all().forEach(host -> retire(host, Host::close));
        if (closing.isEmpty()) {
            then.run();
        } else {
            whenClosed = then;
        }
    }

    private void retire(Host host, BiConsumer<Host, Runnable> how) {
        hosts.remove(host.group);
        closing.add(host.group);
        how.accept(
                host,
                () -> shard.loop.execute(() -> {
                    closing.remove(host.group);
                    followCharter();
                    if (whenClosed != null && closing.isEmpty()) {
                        whenClosed.run();
                    }
                }));
    }

    private boolean isOurs(@Nullable Seat seat) {
        return seat != null
                && node.shardOf(seat.kernel()).equals(shard)
                && seat.holders().contains(node.self.id());
    }
}
