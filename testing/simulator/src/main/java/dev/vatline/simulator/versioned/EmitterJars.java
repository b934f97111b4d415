package dev.vatline.simulator.versioned;

import dev.vatline.api.Blueprint;
import java.util.List;

/** The versions of the program of {@link Emitter}s. In version zero they do nothing. */
public final class EmitterJars {
    public static final String PROGRAM = "emitters";
    public static final Blueprint SILENT = Blueprint.of(SilentVat.class).fromProgram(PROGRAM);

    private EmitterJars() {}

    public static byte[] of(int version) {
        return VersionedJars.of(
                version == 0
                        ? List.of(SilentVat.class)
                        : List.of(Emitter.class, Emitter.Line.class, EmitterSteps.class, EmitterVat.class),
                version);
    }
}
