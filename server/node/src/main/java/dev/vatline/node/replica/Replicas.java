package dev.vatline.node.replica;

import dev.vatline.node.backup.CutKeeper;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.map.MapLeader;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.metadata.Succession;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.PeerRouter;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps one loop's replicas the same as those that the metadata gives it. */
public final class Replicas {
    /** Opens a group's replica, which calls {@code reopen} when it must be closed and opened again. */
    public interface Opener {
        ReplicaHost open(int group, Consumer<ReplicaHost> reopen);
    }

    private final Loop loop;
    private final Self self;
    private final Leftovers leftovers;
    private final IntPredicate hasGroup;
    private final BiPredicate<ClusterMetadata, Integer> mayFound;
    private final Predicate<ReplicaSet> mayOpen;
    private final Opener opener;
    private final Map<Integer, ReplicaHost> hosts = new TreeMap<>();

    /** Groups whose files are still being closed, and so cannot be opened again yet. */
    private final Set<Integer> closing = new HashSet<>();

    /** Those of them that have moved away. Their files stay open while a backup reads them. */
    private final Map<Integer, CutKeeper> parting = new TreeMap<>();

    /** Those that are to be deleted then. */
    private final Set<Integer> doomed = new HashSet<>();

    private boolean isStopping;
    private @Nullable Runnable whenClosed;

    public Replicas(
            Loop loop,
            Self self,
            PeerRouter peers,
            IntPredicate hasGroup,
            BiPredicate<ClusterMetadata, Integer> mayFound,
            Predicate<ReplicaSet> mayOpen,
            Opener opener) {
        this.loop = loop;
        this.self = self;
        this.leftovers = new Leftovers(self, peers, this::destroy);
        this.hasGroup = hasGroup;
        this.mayFound = mayFound;
        this.mayOpen = mayOpen;
        this.opener = opener;
    }

    public @Nullable ReplicaHost get(int group) {
        return hosts.get(group);
    }

    public @Nullable CutKeeper cutsOf(int group) {
        ReplicaHost host = hosts.get(group);
        return host == null ? parting.get(group) : host.cuts;
    }

    public List<ReplicaHost> all() {
        return List.copyOf(hosts.values());
    }

    /** Null unless this loop leads the map. */
    public @Nullable MapLeader mapLeader() {
        ReplicaHost host = hosts.get(ClusterMetadata.KEEPERS);
        return host == null ? null : host.mapLeader();
    }

    /** The kernels that run here now. */
    public List<KernelDriver> drivers() {
        return hosts.values().stream()
                .map(ReplicaHost::driver)
                .filter(Objects::nonNull)
                .toList();
    }

    public PeerMessage.Leader leaderOf(int group) {
        ReplicaHost host = hosts.get(group);
        return host == null ? new PeerMessage.Leader(group, ClusterMap.NOBODY, 0) : host.leader();
    }

    public void forget(int group, ReplicaHost.Visitor client) {
        ReplicaHost host = hosts.get(group);
        if (host != null) {
            host.forget(client);
        }
    }

    /** Once a second. */
    public void tick() {
        all().forEach(ReplicaHost::tick);
        leftovers.tick();
    }

    public void followMetadata() {
        if (isStopping) {
            return;
        }
        for (ReplicaHost host : all()) {
            if (!isOurs(self.metadata().seat(host.group))) {
                retire(host, this::part);
            }
        }
        endCuts(group -> isOurs(self.metadata().seat(group)));
        ClusterMetadata metadata = self.metadata();
        Set<Integer> removed = metadata.map().nodes().stream()
                .filter(member -> member.standing() == ClusterMap.Standing.REMOVED)
                .map(ClusterMap.Member::id)
                .collect(Collectors.toUnmodifiableSet());
        List<String> regions =
                metadata.map().nodes().stream().map(ClusterMap.Member::region).toList();
        List<String> zones =
                metadata.map().nodes().stream().map(ClusterMap.Member::zone).toList();
        Succession succession = new Succession(metadata);
        for (ReplicaSet seat : metadata.seats()) {
            if (isOurs(seat)) {
                leftovers.held(seat.kernel());
            }
            if (isOurs(seat)
                    && !closing.contains(seat.kernel())
                    && (hosts.containsKey(seat.kernel()) || mayOpen.test(seat))) {
                hosts.computeIfAbsent(seat.kernel(), group -> opener.open(group, this::reopen))
                        .follow(
                                metadata.version(),
                                seat,
                                succession,
                                regions,
                                zones,
                                removed,
                                mayFound.test(metadata, seat.kernel()));
            }
        }
    }

    /** Closes a replica and opens it again, which is how uncommitted rows are dropped. */
    private void reopen(ReplicaHost host) {
        if (!isStopping && host.equals(hosts.get(host.group))) {
            retire(host, ReplicaHost::close);
        }
    }

    /** Gives up the files of a replica that has moved away. */
    public void discard(int group) {
        if (parting.containsKey(group)) {
            doomed.add(group);
        }
        if (isLeftOver(group)) {
            leftovers.add(group);
        }
    }

    private void destroy(int group, int groupTerm) {
        if (isLeftOver(group)) {
            retire(opener.open(group, this::reopen), (host, then) -> host.destroy(groupTerm, then));
        }
    }

    /** The files of an abandoned kernel may be all that is left of it. */
    private boolean isLeftOver(int group) {
        ReplicaSet seat = self.metadata().seat(group);
        return !isStopping
                && self.id() != ClusterMap.NOBODY
                && seat != null
                && (group == ClusterMetadata.KEEPERS || !self.map().isAbandoned(group))
                && !isOurs(seat)
                && !hosts.containsKey(group)
                && !closing.contains(group);
    }

    public void handOver(Runnable then) {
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

    public void close(Runnable then) {
        isStopping = true;
        all().forEach(host -> retire(host, ReplicaHost::close));
        endCuts(_ -> true);
        if (closing.isEmpty()) {
            then.run();
        } else {
            whenClosed = then;
        }
    }

    private void part(ReplicaHost host, Runnable then) {
        host.withdraw();
        parting.put(host.group, host.cuts);
        host.cuts.whenUnwanted(() -> {
            parting.remove(host.group);
            host.close(then);
        });
    }

    private void endCuts(IntPredicate isDue) {
        new TreeMap<>(parting).forEach((group, cuts) -> {
            if (isDue.test(group)) {
                cuts.end();
            }
        });
    }

    private void retire(ReplicaHost host, BiConsumer<ReplicaHost, Runnable> how) {
        hosts.remove(host.group);
        closing.add(host.group);
        how.accept(
                host,
                () -> loop.execute(() -> {
                    closing.remove(host.group);
                    followMetadata();
                    if (doomed.remove(host.group)) {
                        discard(host.group);
                    }
                    if (whenClosed != null && closing.isEmpty()) {
                        whenClosed.run();
                    }
                }));
    }

    private boolean isOurs(@Nullable ReplicaSet seat) {
        return seat != null && seat.holders().contains(self.id()) && hasGroup.test(seat.kernel());
    }
}
