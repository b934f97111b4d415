package dev.vatline.node.diagnosis;

import dev.vatline.kernel.VatMove;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;

/** Says how far a vat's move has got. */
public final class MoveProgress {
    private MoveProgress() {}

    /** One sentence about a vat that was in kernel {@code source} when it was asked to move. */
    public static String of(Probe probe, String vat, int source) {
        for (Fact.Leaving leaving : probe.read(source, Query.of(Range.all(Space.LEAVING_VATS)), Fact.Leaving.class)) {
            if (leaving.move().name().equals(vat)) {
                return of(probe, leaving.move());
            }
        }
        return probe.isSilent(source)
                ? "Kernel " + source + " does not answer."
                : "Waiting for the directory, or for the new kernel to fetch the program.";
    }

    private static String of(Probe probe, VatMove move) {
        if (move.hasMoved()) {
            return "Handed over to " + probe.site(move.target()) + ". Waiting for word that it runs there.";
        }
        Fact.Sizes sizes = probe.row(move.source(), Space.SAVED_SIZES, move.vat(), 0, Fact.Sizes.class);
        return "Copied " + Words.size(move.copiedBytes())
                + (sizes == null ? "" : " of about " + Words.size(sizes.totals().bytes())) + " to "
                + probe.site(move.target())
                + ", while it runs.";
    }
}
