package dev.vatline.runtime.program;

import dev.vatline.api.Caller;
import dev.vatline.api.Recorded;
import java.lang.classfile.constantpool.Utf8Entry;
import java.util.List;
import java.util.stream.StreamSupport;

/** Finds whether a program asks who its callers are. Every such call has {@link Caller} in its descriptor. A {@link Recorded} method asks too. */
public final class CallerUse {
    private static final List<String> DESCRIPTORS =
            List.of(Caller.class.descriptorString(), Recorded.class.descriptorString());

    private CallerUse() {}

    /** False for a file that is no program, which its own check refuses. */
    public static boolean isIn(byte[] jar) {
        try {
            return new Jar(jar)
                    .classesOfVats().values().stream()
                            .flatMap(model ->
                                    StreamSupport.stream(model.constantPool().spliterator(), false))
                            .anyMatch(entry -> entry instanceof Utf8Entry text
                                    && DESCRIPTORS.stream().anyMatch(text.stringValue()::endsWith));
        } catch (ProgramRefused _) {
            return false;
        }
    }
}
