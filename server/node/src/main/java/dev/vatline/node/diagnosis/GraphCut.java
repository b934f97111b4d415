package dev.vatline.node.diagnosis;

import dev.vatline.kernel.examine.GraphFact;
import dev.vatline.kernel.examine.ObjectGraph;
import dev.vatline.kernel.examine.WaitGraph;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.admin.QuestionQueue;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.platform.wire.ClusterMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** Reads the graphs of all objects and waits at one consistent cut, which is made as a backup's is. It blocks. */
final class GraphCut implements AutoCloseable {
    private static final int KERNELS_AT_ONCE = 16;
    private static final int MOST_ATTEMPTS = 5;

    /** No replica can give a part again, but a new cut would do. */
    private static final class LostPart extends IllegalStateException {
        private static final long serialVersionUID = 1;

        LostPart(int kernel) {
            super("a part of kernel " + kernel + " was lost on its way");
        }
    }

    /** A kernel has refused a step, as it does when the search must give way to a backup or to an archiver's cut. */
    static final class GaveWay extends IllegalStateException {
        private static final long serialVersionUID = 1;

        GaveWay(int kernel, String reason) {
            super("kernel " + kernel + ": " + Labels.printable(reason));
        }
    }

    private final Probe probe;
    private final long id;
    private final Map<Integer, Integer> terms;
    private final List<Integer> absent;
    private final Map<Integer, Long> partsRead = new HashMap<>();
    private final Map<Integer, Long> rowsRead = new HashMap<>();

    /** By kernel: the node that it is read from, once its leader has failed to give a part. */
    private final Map<Integer, Integer> standIns = new HashMap<>();

    final GraphPages pages;
    final ObjectGraph graph;
    final WaitGraph waits;

    private GraphCut(Probe probe, long id, Map<Integer, Integer> terms, Cycles.Search search) {
        this.terms = terms;
        this.probe = probe;
        this.id = id;
        absent = probe.kernels().stream()
                .filter(kernel -> !terms.containsKey(kernel))
                .toList();
        pages = new GraphPages(search.heapBytes(), search.folder());
        graph = new ObjectGraph(pages);
        waits = new WaitGraph(pages);
    }

    @Override
    public void close() {
        pages.close();
    }

    /** Leaves out the kernels that have no leader, and throws {@link IllegalStateException} unless all others took part. If the cut or a part of it is lost, it starts again. */
    static GraphCut read(Probe probe, Cycles.Search search) {
        SplittableRandom ids = new SplittableRandom(search.random());
        Map<Integer, Integer> terms = probe.currentTerms();
        for (int attempt = 1; ; attempt++) {
            try {
                return read(new GraphCut(probe, ids.nextLong(1, Long.MAX_VALUE), terms, search));
            } catch (IllegalStateException failure) {
                Map<Integer, Integer> earlier = terms;
                terms = probe.currentTerms();
                if (attempt == MOST_ATTEMPTS || (terms.equals(earlier) && !(failure instanceof LostPart))) {
                    throw failure;
                }
            }
        }
    }

    private static GraphCut read(GraphCut cut) {
        try {
            List.of(Step.PREPARE, Step.CUT, Step.CONFIRM).forEach(cut::askAll);
            cut.checkKernels();
            cut.askAll(Step.READ);
            cut.probe.countAsSilent(cut.absent);
            return cut;
        } catch (RuntimeException failure) {
            cut.close();
            throw failure;
        } finally {
            cut.askAll(Step.END);
        }
    }

    /** Asks the kernels in turn, so that none waits long, and each again for as long as it has rows to read. */
    private void askAll(Step step) {
        QuestionQueue queue = probe.queue(KERNELS_AT_ONCE);
        probe.kernels().stream().filter(terms::containsKey).forEach(kernel -> ask(kernel, step, queue));
        queue.run();
    }

    private void ask(int kernel, Step step, QuestionQueue queue) {
        Integer standIn = step == Step.READ ? standIns.get(kernel) : null;
        AdminRequest request = standIn == null
                ? new AdminRequest.Scan(kernel, terms.getOrDefault(kernel, 0), id, step, Optional.of(absent))
                : resumption(kernel, standIn);
        queue.add(() -> probe.askLater(kernel, request), reply -> {
            if (step == Step.READ && take(kernel, reply)) {
                ask(kernel, step, queue);
            } else if (step != Step.READ && step != Step.END) {
                var _ = expect(kernel, reply);
            }
        });
    }

    /** A kernel that was added during the cut could hold references. So could a lost one, until its repairs. */
    private void checkKernels() {
        ClusterMap map = probe.searchesWithoutMap() ? probe.newestMapAmong(terms) : confirmedMap();
        if (!map.unrepaired().isEmpty() || !map.liveKernelIds().equals(probe.kernels())) {
            throw new IllegalStateException("the cluster is gaining or abandoning kernels");
        }
    }

    private ClusterMap confirmedMap() {
        if (!(probe.ask(ClusterMetadata.KEEPERS, new AdminRequest.ReadCharter())
                instanceof AdminReply.Chartered(ClusterMetadata metadata))) {
            throw new IllegalStateException("the map has no leader");
        }
        return metadata.map();
    }

    private boolean isLeftOut(int kernel) {
        return absent.contains(kernel) || probe.mayBeUnlisted(kernel);
    }

    private boolean take(int kernel, AdminReply reply) {
        AdminReply.Scanned part = expect(kernel, isNext(kernel, reply) ? reply : resume(kernel, reply));
        // A question whose answer was lost is asked again, and then gets the part after it.
        if (part.number() != partsRead.merge(kernel, 1L, Long::sum)) {
            throw new LostPart(kernel);
        }
        for (GraphFact fact : part.facts()) {
            add(kernel, fact);
            fact.doubtWithout(this::isLeftOut).ifPresent(doubt -> add(kernel, doubt));
        }
        rowsRead.merge(kernel, (long) part.rows(), Long::sum);
        probe.noteRows(part.rows());
        return part.rows() > 0;
    }

    private void add(int kernel, GraphFact fact) {
        graph.add(kernel, fact);
        waits.add(kernel, fact);
    }

    private boolean isNext(int kernel, AdminReply reply) {
        return reply instanceof AdminReply.Scanned part && part.number() == partsRead.getOrDefault(kernel, 0L) + 1;
    }

    /** Gets the next part from any replica that has the cut, or else returns the failure. */
    private AdminReply resume(int kernel, AdminReply failure) {
        for (int node : probe.keepersOfCut(kernel)) {
            AdminReply reply = probe.await(probe.askLater(kernel, resumption(kernel, node)));
            if (isNext(kernel, reply)) {
                standIns.put(kernel, node);
                return reply;
            }
        }
        return failure;
    }

    private AdminRequest resumption(int kernel, int node) {
        return new AdminRequest.ResumeScan(kernel, node, id, rowsRead.getOrDefault(kernel, 0L));
    }

    private static AdminReply.Scanned expect(int kernel, AdminReply reply) {
        return switch (reply) {
            case AdminReply.Scanned part -> part;
            case AdminReply.Refused(String reason) -> throw new GaveWay(kernel, reason);
            default -> throw new IllegalStateException("every kernel must answer, and kernel " + kernel + " does not");
        };
    }
}
