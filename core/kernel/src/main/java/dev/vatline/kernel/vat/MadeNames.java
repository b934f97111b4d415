package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.wire.Act;
import dev.vatline.wire.NameIndex;
import dev.vatline.wire.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The promises and resolvers that one turn or request makes. They are listed only if somebody asks. */
final class MadeNames {
    private final List<Act> acts;
    private @Nullable NameIndex names;

    MadeNames(List<Act> acts) {
        this.acts = acts;
    }

    /** Whether an outcome is one of these promises, and the resolver or place that it decides is from an earlier turn. */
    boolean isYounger(Outcome outcome, long decided) {
        return outcome instanceof Outcome.Reference(long name)
                && Names.isPromise(name)
                && names().contains(name)
                && !names().contains(decided);
    }

    private NameIndex names() {
        if (names == null) {
            names = new NameIndex();
            for (Act act : acts) {
                if (act instanceof Act.MakePromise(long promise, long resolver)) {
                    names.add(promise);
                    names.add(resolver);
                } else if (act instanceof Act.Send send) {
                    names.add(send.result());
                }
            }
        }
        return names;
    }
}
