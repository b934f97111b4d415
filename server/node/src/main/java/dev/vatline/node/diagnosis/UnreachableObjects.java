package dev.vatline.node.diagnosis;

import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Finding;
import dev.vatline.kernel.examine.Longs;
import dev.vatline.runtime.Grant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** A round that migrates gives a turn to objects that nobody calls. So those that nothing can reach must go first, or it could revive them. */
public final class UnreachableObjects {
    private UnreachableObjects() {}

    /**
     * Empties every object that nothing can reach, and that holds any other. A token that may not do so passes only if no cycle holds
     * an object in the round's vats. A search cannot judge what a moving vat has or holds, so it is repeated until each of the round's
     * vats has been judged once.
     *
     * @param vats a name, or a prefix that ends in a star
     * @param waitsToRetry follows a search that gave way to another cut, or met a move. It waits a little, or returns false to give up.
     * @throws IllegalStateException if some may be left there
     */
    public static void collectBeforeRound(
            Probe probe, Cycles.Search search, String vats, BooleanSupplier waitsToRetry) {
        Set<Long> doubted = null;
        for (long random = search.random(); ; random++) {
            try {
                Set<Long> now = collect(probe, new Cycles.Search(random, search.heapBytes(), search.folder()), vats);
                now.retainAll(Objects.requireNonNullElse(doubted, now));
                now.removeIf(vat -> !mayMatch(probe, vat, vats));
                doubted = now;
                if (doubted.isEmpty()) {
                    return;
                } else if (!waitsToRetry.getAsBoolean()) {
                    throw new IllegalStateException(
                            "vats have been moving during each search, so it is not known which objects of "
                                    + doubted.size() + " of this round's vats can still be reached: repeat this");
                }
            } catch (GraphCut.GaveWay failure) {
                if (!waitsToRetry.getAsBoolean()) {
                    throw failure;
                }
            }
        }
    }

    private static boolean mayMatch(Probe probe, long id, String vats) {
        Fact.Hosted vat = probe.vat(id);
        return vat == null || Grant.matches(List.of(vats), vat.name());
    }

    /** Returns the vats that it could not judge. */
    private static Set<Long> collect(Probe probe, Cycles.Search search, String vats) {
        try (GraphCut cut = GraphCut.read(probe, search)) {
            if (!probe.silentKernels().isEmpty()) {
                throw new IllegalStateException("kernels " + probe.silentKernels()
                        + " did not answer, so it is not known which objects can still be reached: repeat this");
            }
            Longs findings = new Longs(cut.pages);
            Finding note = (kernel, object) -> {
                findings.push(kernel);
                findings.push(object);
            };
            cut.graph.findGarbage(note, () -> {});
            long cyclesEnd = findings.size();
            cut.graph.findDropped(note);
            try {
                Cycles.emptyAll(probe, findings);
            } catch (Cycles.CollectionRefused refusal) {
                Set<Long> holders = new TreeSet<>();
                for (long index = 1; index < cyclesEnd; index += 2) {
                    holders.add(cut.graph.vatOf(findings.get(index)));
                }
                for (long holder : holders) {
                    if (mayMatch(probe, holder, vats)) {
                        throw new IllegalStateException(
                                "a migration could revive objects that only cycles hold, and those could not be collected: "
                                        + refusal.getMessage()
                                        + ". Repeat this with an administrator's token, or after `vatline cycles --collect`",
                                refusal);
                    }
                }
            }
            return cut.graph.doubtedVats();
        }
    }
}
