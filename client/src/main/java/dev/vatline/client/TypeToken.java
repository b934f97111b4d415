package dev.vatline.client;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import org.jspecify.annotations.Nullable;

/** Names a generic type, which a class literal cannot: {@code new TypeToken<List<Integer>>() {}}. */
@SuppressWarnings("UnusedTypeParameter") // It is read by reflection.
public abstract class TypeToken<T extends @Nullable Object> {
    final Type type;

    protected TypeToken() {
        if (!(getClass().getGenericSuperclass() instanceof ParameterizedType token)
                || token.getRawType() != TypeToken.class) {
            throw new IllegalArgumentException("write a type token as new TypeToken<List<Integer>>() {}");
        }
        type = token.getActualTypeArguments()[0];
    }
}
