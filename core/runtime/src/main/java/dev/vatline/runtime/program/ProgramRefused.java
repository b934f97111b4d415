package dev.vatline.runtime.program;

import dev.vatline.api.Refusal;
import java.util.Collection;
import java.util.stream.Collectors;

/** A jar that cannot be deployed, and why. */
public final class ProgramRefused extends Refusal {
    static final int PROBLEMS_SHOWN = 15;

    public ProgramRefused(String message) {
        super(message);
    }

    static void throwIfAny(Collection<String> problems) {
        if (!problems.isEmpty()) {
            String more = problems.size() > PROBLEMS_SHOWN ? "\nand more" : "";
            throw new ProgramRefused(
                    problems.stream().limit(PROBLEMS_SHOWN).collect(Collectors.joining("\n", "", more)));
        }
    }
}
