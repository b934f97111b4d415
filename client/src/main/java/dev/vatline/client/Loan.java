package dev.vatline.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Handles that a worker needs. All copies of a reference share one handle, so the program's release of any waits for the loan's end. */
final class Loan {
    private final List<Held> handles = new ArrayList<>();

    /** With all that their settled promises hold. */
    static Set<Held> reach(Collection<Held> references) {
        Set<Held> all = new LinkedHashSet<>();
        for (var rest = new ArrayDeque<>(references); !rest.isEmpty(); ) {
            Held held = rest.remove();
            if (all.add(held) && held.outcome() != null) {
                rest.addAll(held.inside);
            }
        }
        return all;
    }

    /** Returns false if it has been released. */
    boolean take(Held held) {
        return held.lend(false) && handles.add(held);
    }

    void takeArguments(Collection<Held> arguments) {
        reach(arguments).stream().filter(held -> held.lend(true)).forEach(handles::add);
    }

    void end(WorkQueue intake) {
        handles.stream().filter(Held::endLoan).forEach(held -> intake.submit(new Work.Release(held)));
        handles.clear();
    }
}
