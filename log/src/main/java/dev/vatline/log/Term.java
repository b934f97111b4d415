package dev.vatline.log;

import dev.vatline.log.feed.Feed;
import dev.vatline.log.file.LogWriter;
import dev.vatline.log.raft.Consensus;
import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Message.Appended;
import dev.vatline.log.raft.Message.Mismatch;
import dev.vatline.log.raft.Message.SnapshotProgress;
import dev.vatline.log.rejoin.DesiredMembers;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A term that this replica has won: its feeds from the start, and its leadership once the store is up to date. */
final class Term {
    private final int self;
    private final DesiredMembers wishes;
    private final Feed.Source source;
    private final Consensus consensus;
    private final LogWriter writer;
    private final long firstIndex;
    private final NavigableMap<Integer, Feed> feeds = new TreeMap<>();
    private long membersIndex = -1;
    private int lastEpoch;
    private @Nullable Leading leading;
    private @Nullable Steering steering;

    Term(int self, DesiredMembers wishes, Feed.Source source, Consensus consensus) {
        this.self = self;
        this.wishes = wishes;
        this.source = source;
        this.consensus = consensus;
        this.writer = source.writer();
        this.firstIndex = writer.log().lastIndex();
    }

    int number() {
        return source.term();
    }

    /** The index of the term's own first entry. */
    long firstIndex() {
        return firstIndex;
    }

    boolean isLeading() {
        return leading != null;
    }

    boolean isHandingOver() {
        return steering != null && steering.isHandingOver();
    }

    long commits() {
        return leading == null ? 0 : leading.commits();
    }

    Leadership lead() {
        leading = new Leading(source, consensus, this::replicate);
        steering = new Steering(self, wishes, source, consensus, leading, feeds);
        return leading;
    }

    void receive(int member, Appended appended) {
        Feed feed = feeds.get(member);
        if (feed != null
                && appended.term() == number()
                && appended.matchedIndex() <= writer.log().lastIndex()) {
            feed.receive(appended);
            consensus.acknowledged(member, number(), Math.min(feed.syncedIndex(), majorityIndex()));
        }
    }

    /** What a true majority has. Among four voters MicroRaft would commit on two, so it is never told of more. */
    private long majorityIndex() {
        List<Integer> voters = writer.log().members().voters();
        if (voters.size() < 4 || voters.size() % 2 == 1) {
            return Long.MAX_VALUE;
        }
        return feeds.values().stream()
                .filter(feed -> voters.contains(feed.member()))
                .mapToLong(Feed::syncedIndex)
                .sorted()
                .skip(voters.size() / 2 - 1)
                .findFirst()
                .orElse(0);
    }

    void receive(int member, Mismatch mismatch) {
        Feed feed = feeds.get(member);
        if (feed != null && mismatch.term() == number()) {
            feed.receive(mismatch);
        }
        if (feed != null && mismatch.term() >= number()) {
            consensus.refused(member, mismatch.term());
        }
    }

    void receive(int member, SnapshotProgress progress) {
        Feed feed = feeds.get(member);
        if (feed != null && progress.term() == number()) {
            feed.receive(progress);
        }
    }

    void tick() {
        long neededAfter = neededAfter();
        feeds.values().forEach(feed -> feed.tick(neededAfter));
        if (leading != null) {
            leading.freezeIfDue();
        }
        steer();
    }

    void steer() {
        if (steering != null) {
            steering.tick();
        }
    }

    void advance() {
        if (leading != null && steering != null) {
            leading.release();
            steering.advance();
        }
        replicate();
    }

    /** The index after which the followers that answer need the log. */
    long neededAfter() {
        return feeds.values().stream()
                .filter(feed -> feed.silentNanos() < TimeUnit.SECONDS.toNanos(10))
                .mapToLong(Feed::neededAfter)
                .min()
                .orElse(writer.commitIndex());
    }

    boolean areAllSteady() {
        return feeds.values().stream().allMatch(feed -> feed.steadyTicks() > 0);
    }

    List<ReplicaStatus.Follower> followers() {
        return feeds.values().stream()
                .map(feed -> new ReplicaStatus.Follower(
                        feed.member(),
                        feed.syncedIndex(),
                        TimeUnit.NANOSECONDS.toMillis(feed.silentNanos()),
                        feed.steadyTicks() > 0))
                .toList();
    }

    void end() {
        feeds.values().forEach(Feed::close);
        if (leading != null) {
            leading.end();
        }
    }

    /** The leader's own sync runs while its followers are sent the same entries. */
    private void replicate() {
        if (leading != null) {
            leading.propose();
        }
        writer.flush();
        Members members = writer.log().members();
        if (members.index() != membersIndex) {
            membersIndex = members.index();
            feeds.values().stream()
                    .filter(feed -> !members.all().contains(feed.member()))
                    .forEach(Feed::close);
            feeds.keySet().retainAll(members.all());
            members.all().stream()
                    .filter(member -> member != self)
                    .forEach(member -> feeds.computeIfAbsent(member, _ -> new Feed(source, member, () -> ++lastEpoch)));
        }
        for (Feed feed : feeds.values()) {
            feed.setUrgent(isHandingOver() || isNeeded(feed, members));
        }
        // Sockets are written in this order, and the follower that is ahead is the likelier to answer first.
        for (Feed feed : feeds.values()) {
            if (feed.isUrgent()) {
                feed.send();
            }
        }
        long sentToAll = writer.commitIndex();
        for (Feed feed : feeds.values()) {
            feed.send();
            sentToAll = Math.min(sentToAll, feed.sentIndex());
        }
        writer.evictThrough(sentToAll);
    }

    /** Whether a follower is among the fewest that make a majority, taking those that have synced the most. */
    private boolean isNeeded(Feed feed, Members members) {
        int ahead = 0;
        for (Feed other : feeds.values()) {
            if (members.voters().contains(other.member()) && other.isAheadOf(feed)) {
                ahead++;
            }
        }
        return leading == null || ahead < members.voters().size() / 2;
    }
}
