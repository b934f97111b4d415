package dev.vatline.bench.hog;

import dev.vatline.bench.load.Results;
import dev.vatline.bench.overload.Sink;
import dev.vatline.kernel.Census;
import java.util.List;
import java.util.stream.IntStream;

/** Vats that take too much. Each method sets its vats up, and returns one round of work that checks itself. */
final class VatRounds {
    private static final int KIB = 1 << 10;

    private final Sty sty;

    VatRounds(Sty sty) {
        this.sty = sty;
    }

    Runnable hot() {
        return floods(sty.hogs(16, _ -> 0), 100, 100, 100);
    }

    Runnable burst() {
        return floods(sty.hogs(100, _ -> 0), 1, 32, 16 * KIB);
    }

    Runnable turns() {
        List<Hog> hogs = sty.hogs(4 * sty.kernels, number -> number % sty.kernels);
        // Four pass both what a turn may send and what it may allocate.
        sty.expectFailure(
                List.of("TooLarge", "TurnAborted"),
                () -> sty.await(hogs.getFirst().flood(sty.sink, 1, 4, sty.largestBytes)));
        return floods(hogs, 3, 1, sty.largestBytes);
    }

    Runnable compute() {
        List<Hog> hogs = sty.hogs(sty.kernels, number -> number);
        return () -> Results.each(sty.client, hogs, hog -> hog.compute(200, 5_000))
                .forEach(turns -> sty.figures.checkEqual(200, turns, "turns"));
    }

    Runnable rows() {
        Hog hog = sty.hog("hog", 0);
        long[] saved = {0};
        return () -> {
            sty.await(hog.store(200, 1_000, 100));
            saved[0] += 200 * 1_000;
            sty.figures.checkEqual(saved[0], sty.await(hog.recount()), "whole rows");
        };
    }

    /** Each sends more than the soft limit to the next one's promise, which resolves only when all have finished. */
    Runnable ring() {
        List<Hog> hogs = sty.hogs(3, number -> number % sty.kernels);
        int turns = 400;
        int each = 16;
        return () -> {
            List<Sink> dams = hogs.stream().map(Hog::dam).toList();
            Results.each(
                    sty.client,
                    IntStream.range(0, hogs.size()).boxed().toList(),
                    number -> hogs.get(number).flood(dams.get((number + 1) % hogs.size()), turns, each, 16 * KIB));
            Results.each(sty.client, hogs, hog -> hog.open(sty.sink));
            sty.sent.addAndGet((long) hogs.size() * turns * each);
            sty.awaitSink();
        };
    }

    /** Half is one table, and half is objects' fields. */
    Runnable state(long totalBytes) {
        int each = 64;
        int sizeBytes = 4 * KIB;
        int turns = (int) Math.ceilDiv(totalBytes, 2L * each * sizeBytes);
        return () -> {
            Hog hog = sty.hog("hog", 0);
            sty.await(hog.store(turns, each, sizeBytes));
            sty.await(hog.breed(turns, each, sizeBytes));
            sty.figures.checkEqual(2L * turns * each, sty.await(hog.recount()), "whole rows and objects");
            end();
        };
    }

    /** Each of the objects brings a promise, a resolver and a continuation. */
    Runnable ending() {
        sty.await(sty.hog("hog", sty.farKernel).breed(5_000, 50, 8));
        return this::end;
    }

    Runnable poison(int arrayLength) {
        List<Hog> hogs = sty.hogs(sty.kernels, number -> number);
        return () -> {
            sty.expectFailure(
                    List.of("TurnAborted"), () -> sty.await(hogs.getLast().gorge(arrayLength)));
            sty.figures.checkEqual(1, sty.await(hogs.getLast().compute(1, 1)), "turns after it");
        };
    }

    private Runnable floods(List<Hog> hogs, int turns, int each, int sizeBytes) {
        return () -> {
            Results.each(sty.client, hogs, hog -> hog.flood(sty.sink, turns, each, sizeBytes));
            sty.sent.addAndGet((long) hogs.size() * turns * each);
            sty.awaitSink();
        };
    }

    /** Ends the hog if it is there, and waits until all that it held is gone. */
    private void end() {
        sty.await(sty.client.end("hog"));
        long others = 2L * sty.kernels + 2;
        long left = Results.poll(
                () -> sty.cluster.health().isServing()
                        ? sty.cluster.censuses().stream()
                                .mapToLong(VatRounds::entries)
                                .sum()
                        : Long.MAX_VALUE,
                entries -> entries <= 50 * others,
                Results.PATIENCE);
        sty.figures.check(left <= 50 * others, left + " entries stayed after the vat had ended");
    }

    private static long entries(Census census) {
        return census.objects() + census.objectHandles() + census.continuations() + census.places();
    }
}
