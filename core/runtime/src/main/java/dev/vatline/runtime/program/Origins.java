package dev.vatline.runtime.program;

import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the JDK made its comparators, functions and unmodifiable views from, while a program's initializers ran. Their
 * fields cannot be read, and they hold nothing else that could change.
 */
public final class Origins {
    private static final Set<String> FUNCTION_TYPES =
            AllowList.words("", "Collector Comparator TemporalAdjuster TemporalQuery");
    private static final ThreadLocal<@Nullable Origins> CURRENT = new ThreadLocal<>();

    private final IdentityHashMap<Object, List<@Nullable Object>> operands = new IdentityHashMap<>();

    private Origins() {}

    static Origins during(Runnable initializers) {
        Origins origins = new Origins();
        CURRENT.set(origins);
        try {
            initializers.run();
        } finally {
            CURRENT.remove();
        }
        return origins;
    }

    static boolean areRecorded() {
        return CURRENT.get() != null;
    }

    /** Whether {@link #note} must follow a call. */
    static boolean areNoted(InvokeInstruction call) {
        ClassDesc made = call.typeSymbol().returnType();
        return call.owner().asInternalName().startsWith("java/")
                && (FUNCTION_TYPES.contains(made.displayName())
                        || made.packageName().equals("java.util.function")
                        || call.name().stringValue().startsWith("unmodifiable"));
    }

    @SuppressWarnings("ReferenceEquality") // A call that returns its operand has made nothing.
    public static void note(@Nullable Object made, @Nullable Object operand) {
        Origins origins = CURRENT.get();
        if (origins != null && made != null && made != operand) {
            origins.operands.computeIfAbsent(made, _ -> new ArrayList<>()).add(operand);
        }
    }

    /** Null if its making was not seen. */
    @Nullable
    List<@Nullable Object> of(Object made) {
        return operands.get(made);
    }
}
