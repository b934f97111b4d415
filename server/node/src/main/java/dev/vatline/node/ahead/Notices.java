package dev.vatline.node.ahead;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Gathers the neighbours that a replica owes a notice. Those that a batch sent to early get one when it is stored, and another
 * if it is final only later. The second tells them of causes that they may not hear of otherwise.
 */
final class Notices {
    private final Fates fates;
    private final Set<Integer> owed = new LinkedHashSet<>();

    Notices(Fates fates) {
        this.fates = fates;
    }

    void stored(long term, long number, List<Integer> receivers) {
        if (!receivers.isEmpty() && fates.tellsStored()) {
            fates.stored.add(new BatchId(fates.kernel, term, number));
            owed.addAll(receivers);
        }
    }

    void becameFinal(List<Integer> receivers) {
        owed.addAll(receivers);
    }

    void send(long term) {
        fates.announce(term, owed);
        owed.clear();
    }
}
