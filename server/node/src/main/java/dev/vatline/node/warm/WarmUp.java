package dev.vatline.node.warm;

import dev.vatline.base.MalformedException;
import dev.vatline.base.Rows;
import dev.vatline.log.Replica;
import dev.vatline.log.ReplicaStatus;
import dev.vatline.node.migration.StoredGroup;
import dev.vatline.node.migration.StoredPrograms;
import dev.vatline.platform.Loop;
import dev.vatline.runtime.host.Installation;
import dev.vatline.values.ValueException;
import java.util.HashSet;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.Function;

/**
 * Prepares for one replica to lead. How much it has to catch up on shows whether its kernel is in use. If so, it is cold until the
 * node has loaded that kernel's programs, and has rehearsed. An idle kernel costs nothing, and no replica turns cold again.
 */
public final class WarmUp {
    /** An election alone makes fewer entries than this. */
    private static final int USED_ENTRIES = 4;

    private static final int BUSY_ENTRIES = 32;
    /** A leader that has committed this often has warmed the node better than a rehearsal would. */
    private static final int WARMING_COMMITS = 2_000;

    private static final int LOOK_TICKS = 10;

    private enum Stage {
        JOINING,
        WARMING,
        WARM
    }

    private final Loop loop;
    private final Warmer warmer;
    private final Replica replica;
    private final Function<Rows, StoredGroup> kernel;
    /** Each is loaded once, or a heap that is short would drop and load it for ever. */
    private final Set<String> digests = new HashSet<>();

    private Stage stage = Stage.JOINING;
    private long seenIndex = -1;
    private long ticks;

    public WarmUp(Loop loop, Warmer warmer, Replica replica, Function<Rows, StoredGroup> kernel) {
        this.loop = loop;
        this.warmer = warmer;
        this.replica = replica;
        this.kernel = kernel;
    }

    /** Comes before the replica has had any entry from that leader. */
    public void heardOfLeader() {
        if (seenIndex < 0) {
            seenIndex = replica.status().lastIndex();
        }
    }

    public boolean isCold() {
        return stage == Stage.WARMING;
    }

    /** Once a second. A busy kernel's follower also loads later programs, since it may have to take over at any moment. */
    public void tick() {
        advance();
        if (++ticks % LOOK_TICKS == 0 && stage == Stage.WARM) {
            ReplicaStatus status = replica.status();
            if (status.commits() >= WARMING_COMMITS) {
                warmer.skipRehearsal();
            }
            if (takeNewEntries(status) >= BUSY_ENTRIES && status.role() == ReplicaStatus.Role.FOLLOWER) {
                replica.peek(this::loadPrograms);
            }
        }
    }

    /** Brings {@link #isCold} up to date. */
    public void advance() {
        if (stage == Stage.JOINING) {
            join(replica.status());
        }
        if (stage == Stage.WARMING
                && !warmer.isRehearsing()
                && digests.stream().noneMatch(warmer.programs::isLoading)) {
            stage = Stage.WARM;
        }
    }

    private void join(ReplicaStatus status) {
        if (status.role() == ReplicaStatus.Role.LEADER) {
            stage = Stage.WARM;
        } else if (status.role() == ReplicaStatus.Role.FOLLOWER && seenIndex >= 0) {
            stage = Stage.WARMING;
            long entries = takeNewEntries(status);
            if (entries >= USED_ENTRIES) {
                replica.peek(this::loadPrograms);
            }
            if (entries >= BUSY_ENTRIES) {
                warmer.rehearseOnce(loop);
            }
        }
    }

    private long takeNewEntries(ReplicaStatus status) {
        long entries = status.lastIndex() - seenIndex;
        seenIndex = status.lastIndex();
        return entries;
    }

    private void loadPrograms(Rows rows) {
        StoredPrograms stored = new StoredPrograms(kernel.apply(rows));
        try {
            for (Installation installation : stored.installed().values()) {
                String digest = installation.current();
                if (digests.add(digest)) {
                    warmer.programs.loadAhead(digest, () -> stored.jar(digest).orElseThrow());
                }
            }
        } catch (MalformedException | ValueException | NoSuchElementException _) {
            // The leader may not have migrated these rows yet. This was only a head start.
        }
    }
}
