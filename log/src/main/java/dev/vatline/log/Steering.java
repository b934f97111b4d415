package dev.vatline.log;

import dev.vatline.log.feed.Feed;
import dev.vatline.log.file.LogWriter;
import dev.vatline.log.file.Scope;
import dev.vatline.log.raft.Consensus;
import dev.vatline.log.raft.Members;
import dev.vatline.log.rejoin.DesiredMembers;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A leader's slow work: changing the members one safe step at a time, and handing its place to another. */
final class Steering {
    /** A preferred leader must have kept up for this long, so that one that keeps failing is not chosen each time. */
    private static final int STEADY_TICKS = 20;

    private static final int LEARNERS = 2;
    private static final long STALLED_DISK_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
    private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final int self;
    private final DesiredMembers wishes;
    private final Scope scope;
    private final Consensus consensus;
    private final LogWriter writer;
    private final Leading leading;
    private final Map<Integer, Feed> feeds;
    private @Nullable Feed successor;
    private @Nullable BooleanSupplier isTransferOver;
    private long handOverNanos;

    Steering(
            int self,
            DesiredMembers wishes,
            Feed.Source source,
            Consensus consensus,
            Leading leading,
            Map<Integer, Feed> feeds) {
        this.self = self;
        this.wishes = wishes;
        this.scope = source.scope();
        this.consensus = consensus;
        this.writer = source.writer();
        this.leading = leading;
        this.feeds = feeds;
        this.handOverNanos = scope.nowNanos() - RETRY_NANOS;
    }

    boolean isHandingOver() {
        return successor != null;
    }

    void tick() {
        if (successor != null) {
            return;
        }
        Members members = writer.log().members();
        if (members.index() > writer.commitIndex()) {
            return;
        }
        Feed preferred = feeds.get(wishes.preferredLeader());
        if (wishes.isRetiring() || isDiskStalled()) {
            handOver(voters().max(Comparator.comparingLong(Feed::syncedIndex)));
        } else if (!wishes.members().isEmpty() && !isAsWished(members)) {
            if (leading.isProposed()) {
                changeMembers(members);
            }
        } else if (preferred != null && preferred.steadyTicks() >= STEADY_TICKS) {
            handOver(
                    voters().filter(feed -> feed.member() == preferred.member()).findAny());
        }
    }

    /** Passes leadership once the successor has the whole log and all that has committed has been released. */
    void advance() {
        if (successor == null) {
            return;
        }
        long lastIndex = writer.log().lastIndex();
        long committed = isDiskStalled() ? consensus.commitIndex() : writer.commitIndex();
        if (isTransferOver == null && successor.syncedIndex() == lastIndex && committed == lastIndex) {
            isTransferOver = consensus.transferTo(successor.member());
        } else if (isTransferOver == null
                ? scope.nowNanos() - handOverNanos > CATCH_UP_NANOS
                : isTransferOver.getAsBoolean()) {
            successor = null;
            isTransferOver = null;
            leading.hold(false);
        }
    }

    private boolean isDiskStalled() {
        return writer.unfinishedWriteNanos() > STALLED_DISK_NANOS;
    }

    private boolean isAsWished(Members members) {
        return members.learners().isEmpty() && Set.copyOf(members.voters()).equals(Set.copyOf(wishes.members()));
    }

    /**
     * Newcomers catch up as learners first. A silent voter leaves before its replacement is promoted, and one that
     * answers leaves after, so that the group never needs more of its live members than it did.
     */
    private void changeMembers(Members members) {
        Optional<Integer> unwanted =
                members.learners().stream().filter(this::isUnwanted).findFirst();
        Optional<Integer> missing = wishes.members().stream()
                .filter(member -> !members.all().contains(member))
                .findFirst();
        Optional<Feed> ready =
                feeds(members.learners()).filter(feed -> feed.steadyTicks() > 0).findFirst();
        Optional<Feed> leaver = feeds(members.voters())
                .filter(feed -> isUnwanted(feed.member()))
                .max(Comparator.comparingLong(Feed::silentNanos));
        boolean hasTooMany = members.voters().size() > wishes.members().size();
        if (unwanted.isPresent()) {
            consensus.remove(unwanted.get());
        } else if (missing.isPresent() && members.learners().size() < LEARNERS) {
            consensus.addLearner(missing.get());
        } else if (leaver.isPresent()
                && (hasTooMany
                        || (leaver.get().isSilent()
                                && ready.isPresent()
                                && members.voters().size() > 2))
                && canCommitWithout(leaver.get().member(), members)) {
            consensus.remove(leaver.get().member());
        } else if (ready.isPresent()) {
            consensus.promote(ready.get().member());
        } else if (hasTooMany && isUnwanted(self)) {
            handOver(voters().filter(feed -> !isUnwanted(feed.member())).findFirst());
        }
    }

    private boolean canCommitWithout(int member, Members members) {
        long others = feeds(members.voters())
                .filter(feed -> feed.member() != member && feed.steadyTicks() > 0)
                .count();
        return 1 + others > (members.voters().size() - 1) / 2;
    }

    private boolean isUnwanted(int member) {
        return !wishes.members().contains(member);
    }

    private void handOver(Optional<Feed> candidate) {
        if (candidate.isPresent() && (wishes.isRetiring() || scope.nowNanos() - handOverNanos >= RETRY_NANOS)) {
            successor = candidate.get();
            handOverNanos = scope.nowNanos();
            leading.hold(true);
        }
    }

    private Stream<Feed> voters() {
        return feeds(writer.log().members().voters()).filter(Feed::canLead);
    }

    private Stream<Feed> feeds(List<Integer> members) {
        return feeds.values().stream().filter(feed -> members.contains(feed.member()));
    }
}
