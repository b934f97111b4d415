package dev.vatline.node.archive;

import dev.vatline.log.LogTail;
import dev.vatline.log.LogTail.Place;
import dev.vatline.log.store.CutMark;
import dev.vatline.log.store.FinalBatches;
import dev.vatline.node.admin.AdminLines;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.Labels;
import dev.vatline.platform.wire.ClusterMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Where the archive is in one kernel's log, and which replica it reads. It passes on only final batches. */
final class KernelTail {
    private static final int REMEMBERED_MARKS = 16;

    final int kernel;

    private final long reader;
    private final Consumer<Item> archive;
    private final FinalBatches batches = new FinalBatches();

    /** The first is being read. */
    private final List<ClusterMap.Member> holders = new ArrayList<>();

    /** The last few, since others may cut just after the archiver. */
    private final ArrayDeque<Long> marks = new ArrayDeque<>();

    private Place place = Place.ORIGIN;

    KernelTail(int kernel, long reader, Consumer<Item> archive) {
        this.kernel = kernel;
        this.reader = reader;
        this.archive = archive;
    }

    /** Follows the kernel's replicas as they move. */
    void locate(ClusterMap map) {
        List<ClusterMap.Member> now =
                map.kernels().get(kernel).holders().stream().map(map::node).toList();
        holders.retainAll(now);
        now.stream().filter(holder -> !holders.contains(holder)).forEach(holders::add);
    }

    int replicas() {
        return holders.size();
    }

    /** Has all the replicas keep their logs, since any may be the next that is read. Returns who answers first. */
    CompletableFuture<ClusterMap.Member> hold(AdminLines lines) {
        var first = new CompletableFuture<ClusterMap.Member>();
        for (ClusterMap.Member holder : holders) {
            var _ = lines.ask(holder.address(), new AdminRequest.ReadLog(kernel, reader, place, false))
                    .thenRun(() -> first.complete(holder));
        }
        return first;
    }

    void prefer(ClusterMap.Member holder) {
        Collections.rotate(holders, -holders.indexOf(holder));
    }

    void turnToNextReplica() {
        Collections.rotate(holders, -1);
    }

    CompletableFuture<AdminReply> find(AdminLines lines, long cut, long delayNanos) {
        return lines.askAfter(delayNanos, holders.getFirst().address(), new AdminRequest.FindMark(kernel, cut));
    }

    CompletableFuture<AdminReply> read(AdminLines lines, long delayNanos) {
        return lines.askAfter(
                delayNanos, holders.getFirst().address(), new AdminRequest.ReadLog(kernel, reader, place, true));
    }

    /** Comes before any page is taken. All before a confirmed cut is final. */
    void startAt(Place mark, long cut) {
        place = mark;
        pass(cut);
    }

    void take(LogTail.Page page) {
        for (LogTail.Entry entry : page.entries()) {
            batches.add(entry.toLogEntry());
        }
        for (FinalBatches.Step step = batches.poll(); step != null; step = batches.poll()) {
            takeFinal(step);
        }
        place = page.next();
    }

    boolean hasPassed(long cut) {
        return marks.contains(cut);
    }

    String describe(String trouble) {
        return "kernel " + kernel + " on " + holders.getFirst().name() + ": " + Labels.printable(trouble);
    }

    private void takeFinal(FinalBatches.Step step) {
        OptionalLong mark = CutMark.in(step);
        if (mark.isPresent()) {
            pass(Math.abs(mark.getAsLong()));
        } else if (!step.parts().isEmpty()) {
            archive.accept(new Item.Batch(kernel, step.parts()));
        }
    }

    private void pass(long cut) {
        archive.accept(new Item.Mark(kernel, cut));
        marks.addFirst(cut);
        if (marks.size() > REMEMBERED_MARKS) {
            marks.removeLast();
        }
    }
}
