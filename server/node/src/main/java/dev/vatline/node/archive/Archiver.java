package dev.vatline.node.archive;

import dev.vatline.base.Versions;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminLines;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.backup.Manifest;
import dev.vatline.node.backup.Snapshot;
import dev.vatline.node.diagnosis.Probe.Waiter;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.platform.wire.ClusterMap;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a running cluster to an archive: a full copy now and then, all final batches as they commit, and a cut at intervals.
 * It keeps nothing between runs, so each begins with a full copy. It blocks.
 */
public final class Archiver implements AutoCloseable {
    /** How long to wait after a {@link #step} that left nothing to do. */
    public static final Duration POLL = Duration.ofSeconds(1);

    private static final Duration RETRY = Duration.ofSeconds(10);
    private static final Duration LOOK_AT_MAP = Duration.ofSeconds(10);
    private static final Duration PRUNE = Duration.ofHours(1);

    /**
     * What the operator chooses.
     *
     * @param keep how far back it must be possible to restore
     */
    public record Schedule(Duration cutEvery, Duration fullEvery, Duration keep, int segmentBytes) {
        public static final int SEGMENT_BYTES = 8 << 20;
    }

    /** Where it writes, and how it encrypts. */
    public record Target(ArchiveStore store, Encryption.Sealer sealer) {}

    /** Hears what happens. */
    public interface Listener {
        default void copied(long rows) {}

        default void cut(ArchiveNames.Cut cut) {}

        /** It will try again. */
        default void failed(String what) {}
    }

    /** A full copy that is whole, and the segment of the log from which batches follow it. */
    private record Full(long cut, String chain, Chain.End end, long firstSegment) {}

    private final AdminClient admin;
    private final AdminLines lines;
    private final Waiter waiter;
    private final InstantSource clock;
    private final RandomGenerator random;
    private final Target target;
    private final Schedule schedule;
    private final Listener listener;
    private final long reader;
    private @Nullable LogCopy log;

    /** Null while the log's chain has none. */
    private @Nullable Full full;

    private Instant lastStep = Instant.MIN;
    private Instant fullDue = Instant.MIN;
    private Instant cutDue = Instant.MIN;
    private Instant pruneDue = Instant.MIN;
    private Instant lookDue = Instant.MIN;
    private Instant readDue = Instant.MIN;
    private long lastCutMillis;

    /** @param random must give numbers that no other archiver has had */
    public Archiver(
            AdminClient admin,
            Waiter waiter,
            InstantSource clock,
            RandomGenerator random,
            Target target,
            Schedule schedule,
            Listener listener) {
        this.admin = admin;
        this.waiter = waiter;
        this.clock = clock;
        this.random = random;
        this.target = target;
        this.schedule = schedule;
        this.listener = listener;
        lines = admin.lines();
        reader = newNumber();
    }

    /**
     * Does what is due, and returns whether more is due at once. Trouble with the cluster or the store only goes to the listener.
     *
     * @throws IllegalStateException if the archive is another cluster's, or the cluster's version is too old
     */
    public boolean step() {
        if (clock.instant().isBefore(lastStep)) {
            // The clock has been set back, and the intervals must not grow by that much.
            cutDue = lookDue = readDue = Instant.MIN;
        }
        lastStep = clock.instant();
        if (isDue(fullDue)) {
            attempt("no full copy was made", this::copyInFull);
        }
        boolean hasMore = follow();
        if (isDue(pruneDue)) {
            pruneDue = clock.instant().plus(PRUNE);
            attempt("old parts were not pruned", this::prune);
        }
        return hasMore;
    }

    @Override
    public void close() {
        var _ = waiter.await(lines.close());
    }

    /** Copies the logs, and cuts if that is due. It also runs between the parts of a full copy. */
    private boolean follow() {
        LogCopy copy = log;
        Full base = full;
        if (copy == null) {
            return false;
        }
        if (isDue(lookDue)) {
            lookDue = clock.instant().plus(LOOK_AT_MAP);
            attempt(
                    "the map was not read",
                    () -> copy.follow(Snapshot.metadata(admin, waiter).map()));
        }
        if (base != null && isDue(cutDue)) {
            Instant started = clock.instant();
            boolean isStored = attempt("no cut was stored", () -> cut(copy, base));
            cutDue = isStored ? started.plus(schedule.cutEvery) : soon();
        }
        if (copy.hasGap()) {
            listener.failed("the log has a gap, so a new full copy is needed");
            log = null;
            full = null;
            fullDue = Instant.MIN;
            return true;
        }
        var hasMore = new AtomicBoolean();
        if (isDue(readDue)) {
            boolean isRead = attempt("the log was not stored", () -> hasMore.set(copy.readOn()));
            readDue = !isRead
                    ? soon()
                    : hasMore.get() ? Instant.MIN : clock.instant().plus(POLL.dividedBy(2));
        }
        return hasMore.get();
    }

    private void cut(LogCopy copy, Full base) {
        // Clients should not wait for a cut that cannot be stored.
        copy.chain.storeIfFull();
        long id = newNumber();
        Instant started = now();
        ClusterMetadata metadata = Snapshot.mark(admin, lines, waiter, id);
        var name = new ArchiveNames.Cut(now().plusMillis(1), copy.chain.name, base.chain, base.firstSegment);
        Manifest manifest = Backup.describe(admin, waiter, id, started, metadata);
        copy.follow(metadata.map());
        copy.readThrough(id);
        byte[] object = new CutObject(manifest, base.cut, base.end, copy.chain.storeAll()).encode();
        requireStored(copy, ArchiveNames.segment(ArchiveNames.FULL, base.chain, 1));
        requireStored(copy, ArchiveNames.segment(ArchiveNames.LOG, copy.chain.name, base.firstSegment));
        target.store.put(name.name(), Encryption.seal(target.sealer, name.name(), object));
        lastCutMillis = started.toEpochMilli();
        announce(metadata.map());
        listener.cut(name);
    }

    /** A chain loses its oldest segment first, when another archiver prunes it or the store is emptied, unmounted or expired. */
    private void requireStored(LogCopy copy, String segment) {
        if (!target.store.has(segment)) {
            copy.giveUp();
            throw new BackupException(segment + " is no longer in the archive");
        }
    }

    private void copyInFull() {
        fullDue = clock.instant().plus(schedule.cutEvery);
        ClusterMetadata before = Snapshot.metadata(admin, waiter);
        if (before.clusterVersion() < Versions.V6) {
            throw new IllegalStateException("an archive needs cluster version 6; see `vatline status`");
        }
        announce(before.map());
        claim(before);
        Instant started = now();
        List<FullCopy> attempts = new ArrayList<>();
        if (log == null) {
            // The marks must still be in the logs when they are looked for.
            newLog().prepare(before.map());
        }
        full = Snapshot.take(
                admin,
                waiter,
                random.nextLong(),
                Step.PREPARE_HOLDING,
                (id, metadata) -> {
                    attempts.add(new FullCopy(id, metadata.map()));
                    return attempts.getLast();
                },
                () -> {
                    log = full == null ? null : log;
                    attempts.forEach(FullCopy::discard);
                    attempts.clear();
                });
        fullDue = started.plus(schedule.fullEvery);
        pruneDue = Instant.MIN;
    }

    private LogCopy newLog() {
        return new LogCopy(lines, waiter, reader, newChain(ArchiveNames.LOG));
    }

    private Chain newChain(String folder) {
        return new Chain(
                target.store, target.sealer, folder, ArchiveNames.chain(now(), newNumber()), schedule.segmentBytes);
    }

    /** Two clusters in one archive would prune each other's cuts, and a restore could take either's. */
    private void claim(ClusterMetadata metadata) {
        String own = ArchiveNames.ownerFor(metadata);
        Optional<String> found = ArchiveNames.ownerOf(target.store);
        if (found.isEmpty()) {
            target.store.put(ArchiveNames.CLUSTER, (own + "\n").getBytes(StandardCharsets.UTF_8));
        } else if (!found.get().equals(own)) {
            throw new IllegalStateException(
                    "%s is the archive of the cluster %s, and this is %s. Give it a new archive, also if it was restored from that"
                            .formatted(target.store, Labels.printable(found.get()), own));
        }
    }

    private void announce(ClusterMap map) {
        for (ClusterMap.Member node : map.members()) {
            var _ = lines.ask(node.address(), new AdminRequest.Archived(Optional.of(lastCutMillis)));
        }
    }

    private void prune() {
        Retention.prune(
                target.store,
                clock.instant().minus(schedule.keep),
                log == null || full == null ? Set.of() : Set.of(log.chain.name, full.chain));
    }

    private boolean attempt(String failure, Runnable work) {
        try {
            work.run();
            return true;
        } catch (BackupException | UncheckedIOException e) {
            listener.failed(failure + ": " + e.getMessage());
            return false;
        }
    }

    private Instant soon() {
        return clock.instant().plus(Collections.min(List.of(RETRY, schedule.cutEvery)));
    }

    private boolean isDue(Instant time) {
        return !clock.instant().isBefore(time);
    }

    private Instant now() {
        return clock.instant().truncatedTo(ChronoUnit.MILLIS);
    }

    private long newNumber() {
        return random.nextLong(1, Long.MAX_VALUE);
    }

    /** One attempt at a full copy. The logs are followed meanwhile, or they would be gone by its end. */
    private final class FullCopy implements Snapshot.Reader<Full> {
        private final long cut;
        private final Chain chain = newChain(ArchiveNames.FULL);
        private final LogCopy copy;
        private final long firstSegment;
        private long rows;

        FullCopy(long cut, ClusterMap map) {
            this.cut = cut;
            copy = log == null ? newLog() : log;
            firstSegment = copy.chain.nextNumber();
            if (log == null) {
                copy.prepare(map);
                copy.startAt(cut, map);
                log = copy;
            } else {
                copy.follow(map);
                copy.readThrough(cut);
            }
        }

        @Override
        public void add(int kernel, AdminReply.Part part) {
            chain.add(new Item.Copied(kernel, part.rows()));
            chain.storeIfFull();
            rows += part.rows().size();
            var _ = follow();
            if (!copy.equals(log)) {
                throw new BackupException("the log was not kept up with meanwhile");
            }
        }

        @Override
        public void finish(int kernel) {
            chain.add(new Item.Mark(kernel, cut));
        }

        @Override
        public Full finish() {
            Full whole = new Full(cut, chain.name, chain.storeAll(), firstSegment);
            listener.copied(rows);
            return whole;
        }

        void discard() {
            var _ = attempt(
                    "an unfinished copy was not deleted",
                    () -> LongStream.rangeClosed(1, chain.nextNumber())
                            .forEach(number ->
                                    target.store.delete(ArchiveNames.segment(ArchiveNames.FULL, chain.name, number))));
        }
    }
}
