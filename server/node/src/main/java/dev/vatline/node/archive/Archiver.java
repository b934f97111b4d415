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
import dev.vatline.node.clock.ClusterTime;
import dev.vatline.node.diagnosis.Probe.Waiter;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Copies a running cluster to an archive: a full copy now and then, all final batches as they commit, and a cut at intervals.
 * It keeps nothing between runs, so each begins with a full copy. It blocks.
 */
public final class Archiver implements AutoCloseable {
    /** How long to wait after a {@link #step} that left nothing to do. */
    public static final Duration POLL = Duration.ofSeconds(1);

    private static final Duration RETRY = Duration.ofSeconds(10);
    private static final Duration LOOK_AT_MAP = Duration.ofSeconds(2);
    private static final Duration PRUNE = Duration.ofHours(1);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(100);

    /** The replicas keep the rows about this long for a full copy that does not get on. */
    private static final Duration STORE_PATIENCE = Duration.ofMinutes(2);

    private static final int MOST_TIME_QUESTIONS = 6;
    private static final long AT_ONCE = Long.MIN_VALUE;
    private static final long NEVER = Long.MAX_VALUE;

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

        /** The archive has a cut of a time that has not come, so a new one had to be named later than it is. */
        default void namedLate(Duration by) {}

        /** The cluster's time has leapt so far ahead, or back if negative, and a new cut was named as if it had not. */
        default void ignoredLeap(long millis) {}

        /** It will try again. */
        default void failed(String what) {}
    }

    /** A full copy that is whole, and the segment of the log from which batches follow it. */
    private record Full(
            long cut, String chain, Chain.End end, long firstSegment, SegmentWatch ofRows, SegmentWatch ofLog) {}

    /** The nodes' reports, and the cluster's time when they made them. */
    private record Status(AdminReply.Reports reports, Instant time) {}

    private final AdminClient given;
    private final AdminLines lines;
    private final Waiter waiter;
    private final LongSupplier steadyMillis;
    private final ArchiverClock clock;
    private final RandomGenerator random;
    private final Target target;
    private final Schedule schedule;
    private final Listener listener;
    private final long reader;

    /** The chains of the latest full copies that it gave up. */
    private final Set<String> abandoned = new HashSet<>();

    /** It also tries the nodes of the last map that was read, so that none is needed. */
    private AdminClient admin;

    private List<Address> nodes = List.of();
    private @Nullable LogCopy log;

    /** Null while the log's chain has none. */
    private @Nullable Full full;

    private @Nullable Pruning pruning;

    // These are by the steady clock.
    private long fullDue = AT_ONCE;
    private long cutDue = AT_ONCE;
    private long lookDue = AT_ONCE;
    private long readDue = AT_ONCE;
    private long pruneDue = NEVER;

    private long lastCutMillis;

    /** @param random must give numbers that no other archiver has had */
    public Archiver(
            AdminClient admin,
            Waiter waiter,
            LongSupplier steadyMillis,
            LongSupplier dateMillis,
            RandomGenerator random,
            Target target,
            Schedule schedule,
            Listener listener) {
        this.admin = admin;
        given = admin;
        this.waiter = waiter;
        this.steadyMillis = steadyMillis;
        clock = new ArchiverClock(steadyMillis, dateMillis);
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
        if (isDue(fullDue) && !attempt("no full copy was made", this::copyInFull)) {
            fullDue = after(schedule.cutEvery);
        }
        boolean hasMore = follow();
        if (isDue(pruneDue) && !attempt("old parts were not pruned", this::prune)) {
            pruneDue = soon();
        }
        return hasMore || isDue(pruneDue);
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
            boolean isRead = attempt(
                    "the map was not read", () -> copy.follow(readMetadata().map()));
            lookDue = after(isRead ? LOOK_AT_MAP : RETRY);
        }
        if (base != null && isDue(cutDue)) {
            long next = after(schedule.cutEvery);
            cutDue = attempt("no cut was stored", () -> cut(copy, base)) ? next : soon();
        }
        if (copy.hasGap()) {
            listener.failed("the log has a gap, so a new full copy is needed");
            log = null;
            full = null;
            fullDue = AT_ONCE;
            return true;
        }
        var hasMore = new AtomicBoolean();
        if (isDue(readDue)) {
            boolean isRead = attempt("the log was not stored", () -> hasMore.set(copy.readOn()));
            readDue = !isRead ? soon() : hasMore.get() ? AT_ONCE : after(POLL.dividedBy(2));
        }
        return hasMore.get();
    }

    private void cut(LogCopy copy, Full base) {
        // Clients should not wait for a cut that cannot be stored.
        copy.chain.storeIfFull();
        long id = newNumber();
        Status status = readStatus();
        List<ArchiveNames.Cut> later = ArchiveNames.cutsFrom(target.store, clock.now());
        ClusterMetadata metadata = Snapshot.mark(admin, lines, waiter, status.reports, id);
        Instant ended = clock.now().plusMillis(1);
        Instant time = later.isEmpty()
                ? ended
                : Collections.max(List.of(ended, later.getLast().time().plusMillis(1)));
        var name = new ArchiveNames.Cut(time, copy.chain.name, base.chain, base.firstSegment);
        Manifest manifest = Backup.describe(admin, waiter, id, ended, metadata);
        copy.follow(metadata.map());
        copy.readThrough(id);
        Chain.End end = copy.chain.storeAll();
        requireStored(copy, base.ofRows, base.end);
        requireStored(copy, base.ofLog, end);
        byte[] object = new CutObject(manifest, base.cut, base.end, end).encode();
        target.store.put(name.name(), Encryption.seal(target.sealer, name.name(), object));
        lastCutMillis = status.time.toEpochMilli();
        tellNodes(Optional.of(lastCutMillis));
        listener.cut(name);
        if (clock.clusterErrorMillis() != 0) {
            listener.ignoredLeap(clock.clusterErrorMillis());
        }
        if (time.isAfter(ended.plusMillis(ClusterTime.TOLERANCE_MILLIS))) {
            listener.namedLate(Duration.between(ended, time));
        }
    }

    private void requireStored(LogCopy copy, SegmentWatch watch, Chain.End end) {
        watch.findLoss(end.number()).ifPresent(segment -> {
            copy.giveUp();
            retract();
            throw new BackupException(segment + " is no longer in the archive");
        });
    }

    private void copyInFull() {
        ClusterMetadata before = readMetadata();
        if (before.clusterVersion() < Versions.V6) {
            throw new IllegalStateException("an archive needs cluster version 6; see `vatline status`");
        }
        var _ = readStatus();
        claim(before);
        pruning = null;
        pruneDue = AT_ONCE;
        long next = after(schedule.fullEvery);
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
                    attempts.forEach(attempt -> abandoned.add(attempt.chain.name));
                    attempts.clear();
                });
        fullDue = next;
    }

    private ClusterMetadata readMetadata() {
        ClusterMetadata metadata = Snapshot.metadata(admin, waiter);
        learnNodes(metadata.map());
        return metadata;
    }

    /** It sets the clock. A node tells its time only once it has been told of an archive whose last cut is in its past. */
    private Status readStatus() {
        for (int asked = 1; asked <= MOST_TIME_QUESTIONS; asked++) {
            long askedMillis = steadyMillis.getAsLong();
            AdminReply.Reports reports = Snapshot.status(admin, waiter);
            learnNodes(reports.map());
            Optional<Instant> time = clock.set(reports, askedMillis);
            if (time.isPresent()) {
                return new Status(reports, time.get());
            } else if (asked < MOST_TIME_QUESTIONS - 1) {
                tellNodes(Optional.of(lastCutMillis));
            } else {
                retract();
            }
            pause(FIRST_PAUSE.multipliedBy(asked));
        }
        throw new BackupException("too few nodes know the cluster's time; see `vatline status`");
    }

    private void learnNodes(ClusterMap map) {
        List<Address> members =
                map.members().stream().map(ClusterMap.Member::address).toList();
        if (!members.equals(nodes)) {
            nodes = members;
            admin = given.orElseAt(members);
            // A node that knows of the archive keeps the logs of new kernels.
            tellNodes(Optional.of(lastCutMillis));
        }
    }

    private LogCopy newLog() {
        return new LogCopy(lines, waiter, reader, newChain(ArchiveNames.LOG));
    }

    private Chain newChain(String folder) {
        return new Chain(
                target.store,
                target.sealer,
                folder,
                ArchiveNames.chain(clock.now(), newNumber()),
                schedule.segmentBytes);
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

    /** Has the nodes report a gap until the next cut. They would keep the last one's time unless they forgot the archive first. */
    private void retract() {
        lastCutMillis = 0;
        tellNodes(Optional.empty());
        tellNodes(Optional.of(lastCutMillis));
    }

    private void tellNodes(Optional<Long> cutMillis) {
        for (Address node : nodes) {
            var _ = lines.ask(node, new AdminRequest.Archived(cutMillis));
        }
    }

    private void prune() {
        if (pruning == null) {
            Instant now = clock.now();
            abandoned.removeIf(chain -> ArchiveNames.beginningOf(chain).isBefore(now.minus(schedule.keep)));
            Set<String> open = log == null || full == null ? Set.of() : Set.of(log.chain.name, full.chain);
            pruning = new Pruning(target.store, schedule, now, open, abandoned);
        }
        if (pruning.isDone()) {
            pruning = null;
            pruneDue = after(PRUNE);
        } else {
            pruning.advance();
        }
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

    private long soon() {
        return after(Collections.min(List.of(RETRY, schedule.cutEvery)));
    }

    private long after(Duration time) {
        return steadyMillis.getAsLong() + time.toMillis();
    }

    private boolean isDue(long millis) {
        return steadyMillis.getAsLong() >= millis;
    }

    private void pause(Duration time) {
        var _ = waiter.await(lines.pause(time.toNanos()));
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
            persist(chain::storeIfFull);
            rows += part.rows().size();
            keepUp();
        }

        @Override
        public void finish(int kernel) {
            chain.add(new Item.Mark(kernel, cut));
        }

        @Override
        public Full finish() {
            persist(chain::storeAll);
            listener.copied(rows);
            return new Full(
                    cut,
                    chain.name,
                    chain.storeAll(),
                    firstSegment,
                    new SegmentWatch(target.store, ArchiveNames.FULL, chain.name, 1),
                    new SegmentWatch(target.store, ArchiveNames.LOG, copy.chain.name, firstSegment));
        }

        /** A copy can take hours, so a store that fails for a while must not cost all of it. */
        private void persist(Runnable storing) {
            long limit = after(STORE_PATIENCE);
            for (Duration pause = FIRST_PAUSE;
                    !attempt("a part of the full copy was not stored", storing);
                    pause = Collections.min(List.of(RETRY, pause.multipliedBy(2)))) {
                if (isDue(limit)) {
                    throw new BackupException("the store has failed for " + STORE_PATIENCE.toMinutes() + " minutes");
                }
                pause(pause);
                keepUp();
            }
        }

        private void keepUp() {
            var _ = follow();
            if (!copy.equals(log)) {
                throw new BackupException("the log was not kept up with meanwhile");
            }
        }
    }
}
