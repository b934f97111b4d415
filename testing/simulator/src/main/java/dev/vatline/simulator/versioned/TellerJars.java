package dev.vatline.simulator.versioned;

import dev.vatline.api.Blueprint;
import java.util.List;

/** The versions of the program of {@link Teller}s. */
public final class TellerJars {
    public static final String PROGRAM = "tellers";
    public static final Blueprint TELLER = Blueprint.of(TellerVat.class).fromProgram(PROGRAM);

    private static final List<Class<?>> CLASSES =
            List.of(Teller.class, Teller.Visit.class, TellerSteps.class, TellerVat.class);

    private TellerJars() {}

    public static byte[] of(int version) {
        return VersionedJars.of(CLASSES, version);
    }
}
