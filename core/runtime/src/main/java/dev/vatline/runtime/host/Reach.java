package dev.vatline.runtime.host;

import dev.vatline.runtime.Grant;
import java.util.List;

/**
 * The named vats that a vat may look up, create, list and end: those of its own program, and those that the program was
 * deployed to reach.
 *
 * @param program empty for a client or a vat on the test kit's class path, which this does not limit
 */
public record Reach(String program, List<String> names) {
    static final Reach UNLIMITED = new Reach("", List.of());

    boolean covers(String vat, String vatProgram) {
        return program.isEmpty() || program.equals(vatProgram) || Grant.matches(names, vat);
    }

    void check(String vat, String vatProgram) {
        if (!covers(vat, vatProgram)) {
            throw new Refusals.NotAllowed("program " + program + " may not use the vat " + vat
                    + ", which is not its own: deploy it with --reach " + vat);
        }
    }
}
