package dev.vatline.kernel;

import dev.vatline.base.Rows;
import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.link.LinkSurvey;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.order.Survey;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.VatTally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

    /** Why a kernel cannot be read yet. Nothing may be repaired while its outbox for a lost kernel may still hold an answer. */
    public static Optional<String> obstacle(int kernel, Rows rows) {
        if (MoveTables.hasVatInTwoKernels(rows)) {
            return Optional.of("a vat is moving to or from kernel " + kernel);
        }
        return LinkSurvey.isDraining(rows)
                ? Optional.of("kernel " + kernel + " is still draining its links to the abandoned kernels")
                : Optional.empty();
    }

    /** Returns false if this kernel has an {@link #obstacle}, or has not abandoned exactly the same ones. Nothing that is found may then be used. */
    public boolean read(int kernel, Rows rows) {
        return obstacle(kernel, rows).isEmpty() && survey.read(kernel, rows, tally -> VatTally.read(rows, tally));
    }

    public Survey.Findings finish(boolean renews) {
        return survey.finish(renews);
    }
}
