package dev.vatline.runtime.program;

import dev.vatline.api.Caller;
import java.lang.classfile.constantpool.Utf8Entry;
import java.util.stream.StreamSupport;

/** Finds whether a program asks who its callers are. Every such call has {@link Caller} in its descriptor. */
public final class CallerUse {
    private static final String DESCRIPTOR = Caller.class.descriptorString();

    private CallerUse() {}

    /** False for a file that is no program, which its own check refuses. */
    public static boolean isIn(byte[] jar) {
        try {
            return new Jar(jar)
                    .classesOfVats().values().stream()
                            .flatMap(model ->
                                    StreamSupport.stream(model.constantPool().spliterator(), false))
                            .anyMatch(entry -> entry instanceof Utf8Entry text
                                    && text.stringValue().endsWith(DESCRIPTOR));
        } catch (ProgramRefused _) {
            return false;
        }
    }
}
