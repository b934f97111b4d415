package dev.vatline.node.archive;

import dev.vatline.log.LogTail;
import dev.vatline.node.admin.AdminLines;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.QuestionQueue;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.diagnosis.Probe.Waiter;
import dev.vatline.platform.wire.ClusterMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies all kernels' logs to one {@link Chain}, for as long as none has a gap. It blocks. */
final class LogCopy {
    private static final int KERNELS_AT_ONCE = 64;

    /** A replica that lags or is restarting needs a moment to come to a mark. */
    private static final long PAUSE_NANOS = 100_000_000;

    private static final int MOST_ROUNDS = 10;

    /** The most pages that are read of one kernel before the archiver looks at its clock again. */
    private static final int MOST_PAGES = 16;

    final Chain chain;

    private final AdminLines lines;
    private final Waiter waiter;
    private final long reader;
    private final SortedMap<Integer, KernelTail> tails = new TreeMap<>();
    private boolean hasGap;

    /** @param reader tells the replicas' holds for this archiver from those for another */
    LogCopy(AdminLines lines, Waiter waiter, long reader, Chain chain) {
        this.lines = lines;
        this.waiter = waiter;
        this.reader = reader;
        this.chain = chain;
    }

    /** Whether it has failed for good, since no replica of some kernel has what comes next, or the store has lost what came before. */
    boolean hasGap() {
        return hasGap;
    }

    void giveUp() {
        hasGap = true;
    }

    /** Has the replicas keep their logs, before a first cut is made. Each kernel is then read where it answered soonest. */
    void prepare(ClusterMap map) {
        Map<KernelTail, CompletableFuture<ClusterMap.Member>> nearest = new LinkedHashMap<>();
        follow(map, tail -> nearest.put(tail, tail.hold(lines)));
        nearest.forEach((tail, first) -> {
            var _ = waiter.await(first.thenApply(_ -> new AdminReply.Done()));
            tail.prefer(first.join());
        });
    }

    /** Begins at the marks of a cut that has been confirmed. */
    void startAt(long cut, ClusterMap map) {
        follow(map, _ -> {});
        QuestionQueue queue = new QuestionQueue(waiter::await, KERNELS_AT_ONCE);
        tails.values()
                .forEach(tail -> queue.add(() -> tail.find(lines, cut, 0), reply -> found(tail, cut, reply, 1, queue)));
        queue.run();
    }

    /** Takes a newer map. A kernel that it adds is read from its birth. */
    void follow(ClusterMap map) {
        follow(map, tail -> chain.add(new Item.Mark(tail.kernel, Item.BIRTH)));
        tails.values().forEach(tail -> {
            var _ = tail.hold(lines);
        });
    }

    /** Reads what has committed, and returns whether more has. A replica that fails is passed over. */
    boolean readOn() {
        chain.storeIfFull();
        Set<KernelTail> behind = new HashSet<>();
        QuestionQueue queue = new QuestionQueue(waiter::await, KERNELS_AT_ONCE);
        tails.values()
                .forEach(tail -> queue.add(() -> tail.read(lines, 0), reply -> readOn(tail, reply, 1, queue, behind)));
        queue.run();
        return !behind.isEmpty();
    }

    /** Reads each kernel up to its mark of a cut that has been confirmed. */
    void readThrough(long cut) {
        chain.storeIfFull();
        QuestionQueue queue = new QuestionQueue(waiter::await, KERNELS_AT_ONCE);
        tails.values().stream()
                .filter(tail -> !tail.hasPassed(cut))
                .map(tail -> new Search(tail, cut, queue))
                .forEach(search -> queue.add(() -> search.tail.read(lines, 0), search::take));
        queue.run();
    }

    private void follow(ClusterMap map, Consumer<KernelTail> ifNew) {
        tails.keySet().retainAll(Set.copyOf(map.liveKernelIds()));
        for (int kernel : map.liveKernelIds()) {
            boolean isNew = !tails.containsKey(kernel);
            KernelTail tail = tails.computeIfAbsent(kernel, _ -> new KernelTail(kernel, reader, chain::add));
            tail.locate(map);
            if (isNew) {
                ifNew.accept(tail);
            }
        }
    }

    private void found(KernelTail tail, long cut, AdminReply reply, int tries, QuestionQueue queue) {
        if (reply instanceof AdminReply.Logged(LogTail.Page page)) {
            tail.startAt(page.next(), cut);
        } else if (tries == MOST_ROUNDS * tail.replicas()) {
            throw new BackupException(tail.describe(reply.reason()));
        } else {
            tail.turnToNextReplica();
            queue.followUp(
                    tail.find(lines, cut, pauseAfter(tries, tail)), next -> found(tail, cut, next, tries + 1, queue));
        }
    }

    private void readOn(KernelTail tail, AdminReply reply, int pages, QuestionQueue queue, Set<KernelTail> behind) {
        if (!(reply instanceof AdminReply.Logged(LogTail.Page page))) {
            tail.turnToNextReplica();
            return;
        }
        tail.take(page);
        if (page.hasMore() && pages < MOST_PAGES) {
            queue.followUp(tail.read(lines, 0), next -> readOn(tail, next, pages + 1, queue, behind));
        } else if (page.hasMore()) {
            behind.add(tail);
        }
        chain.storeIfFull();
    }

    private static long pauseAfter(int tries, KernelTail tail) {
        return tries % tail.replicas() == 0 ? PAUSE_NANOS : 0;
    }

    /** Reads one kernel until it meets a mark, from whichever replica has more. */
    private final class Search {
        private final KernelTail tail;
        private final long cut;
        private final QuestionQueue queue;
        private @Nullable String refusal;
        private int tries;

        Search(KernelTail tail, long cut, QuestionQueue queue) {
            this.tail = tail;
            this.cut = cut;
            this.queue = queue;
        }

        void take(AdminReply reply) {
            if (reply instanceof AdminReply.Logged(LogTail.Page page)) {
                tail.take(page);
                chain.storeIfFull();
                if (tail.hasPassed(cut)) {
                    return;
                } else if (page.hasMore()) {
                    queue.followUp(tail.read(lines, 0), this::take);
                    return;
                }
            } else if (reply.equals(LogRequests.GONE)) {
                refusal = tail.describe(reply.reason());
            }
            if (++tries == MOST_ROUNDS * tail.replicas()) {
                hasGap = refusal != null;
                throw new BackupException(
                        Objects.requireNonNullElse(refusal, tail.describe("no replica gave its log up to the cut")));
            }
            tail.turnToNextReplica();
            queue.followUp(tail.read(lines, pauseAfter(tries, tail)), this::take);
        }
    }
}
