package dev.vatline.kernel;

import dev.vatline.base.Rows;
import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.order.Survey;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.VatTally;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Reads the rows of the surviving kernels, one at a time, and finds their repairs. See {@link Survey}. */
public final class Surveyor {
    private final Survey survey;

    public Surveyor(Set<Integer> abandoned) {
        this(abandoned, Longs.Pages.IN_HEAP, ArrayList::new);
    }

    public Surveyor(Set<Integer> abandoned, Longs.Pages pages, Supplier<List<Repair>> lists) {
        survey = new Survey(abandoned, pages, lists);
    }

    /** Whether a kernel is in the middle of a move, so that it cannot be read. */
    public static boolean isInTransit(Rows rows) {
        return MoveTables.hasVatInTwoKernels(rows);
    }

    /** Returns false if this kernel is in transit, or has not abandoned exactly the same ones. Nothing that is found may then be used. */
    public boolean read(int kernel, Rows rows) {
        return !isInTransit(rows) && survey.read(kernel, rows, tally -> VatTally.read(rows, tally));
    }

    public Survey.Findings finish(boolean renews) {
        return survey.finish(renews);
    }
}
