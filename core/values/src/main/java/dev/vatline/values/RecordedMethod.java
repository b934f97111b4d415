package dev.vatline.values;

import dev.vatline.api.Recorded;
import java.lang.reflect.Executable;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How a {@link Recorded} method finds its story's key. */
public final class RecordedMethod {
    private final String key;

    /** Of the key among the first argument's components, or negative. */
    private final int index;

    private RecordedMethod(String key, int index) {
        this.key = key;
        this.index = index;
    }

    /** Null for a method that is not recorded. */
    static @Nullable RecordedMethod of(Executable method) {
        Recorded mark = method.getAnnotation(Recorded.class);
        if (mark == null) {
            return null;
        }
        Class<?> first = method.getParameterCount() == 0 ? null : method.getParameterTypes()[0];
        if (mark.key().isEmpty() || (first != null && mark.key().equals(Recorded.FIRST_ARGUMENT))) {
            return new RecordedMethod(mark.key(), -1);
        }
        int index =
                first != null && first.isRecord() ? RecordType.of(first).names().indexOf(mark.key()) : -1;
        if (index < 0) {
            throw ValueException.unsupported(
                    "the key of @Recorded must be the saved name of a component of the first argument, and "
                            + Values.quote(mark.key()) + " is none");
        }
        return new RecordedMethod(mark.key(), index);
    }

    /** Null if the method names none, or its argument has none. */
    public @Nullable String keyIn(@Nullable Object[] arguments) {
        Object first = key.isEmpty() ? null : arguments[0];
        return textOf(
                first == null || index < 0
                        ? first
                        : RecordType.of(first.getClass()).components(first)[index]);
    }

    /** An upgrade may widen a key to an {@code Optional}, and must not change its story. */
    private static @Nullable String textOf(@Nullable Object key) {
        return switch (key) {
            case Optional<?> optional -> textOf(optional.orElse(null));
            case byte[] bytes -> HexFormat.of().formatHex(bytes);
            case null, default -> Objects.toString(key, null);
        };
    }
}
