package dev.vatline.values;

import java.util.function.Function;

/** Something that is worked out once for each class. */
public final class PerClass<T> extends ClassValue<T> {
    private final Function<Class<?>, T> compute;

    public PerClass(Function<Class<?>, T> compute) {
        this.compute = compute;
    }

    @Override
    protected T computeValue(Class<?> type) {
        return compute.apply(type);
    }
}
