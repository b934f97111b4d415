package dev.vatline.kernel;

import dev.vatline.base.Rows;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.order.Tally;
import dev.vatline.kernel.vat.VatTally;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts every reference again from the stored rows, and compares that with the counts that the kernels keep. */
public final class Recount {
    private Recount() {}

    /**
     * What is wrong, or nothing.
     *
     * @param kernels every kernel's rows by its id, sealed, at a moment when none has work or unacknowledged frames
     */
    public static List<String> check(Map<Integer, ? extends Rows> kernels) {
        return check(kernels, List.of());
    }

    /** The same after an abandonment, whose last survey had to keep some entries. */
    public static List<String> check(Map<Integer, ? extends Rows> kernels, List<Repair.Unpin> keptEntries) {
        Tally tally = new Tally();
        keptEntries.forEach(tally::expectKept);
        List<String> problems = new ArrayList<>();
        new TreeMap<>(kernels).forEach((_, rows) -> {
            tally.expectRest(rows);
            tally.read(rows);
            VatTally.read(rows, tally);
            problems.addAll(VatTally.checkSizes(rows, tally));
        });
        problems.addAll(tally.problems());
        problems.addAll(VatTally.checkFailures(kernels));
        return problems;
    }
}
