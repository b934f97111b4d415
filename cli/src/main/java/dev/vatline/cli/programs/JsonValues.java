package dev.vatline.cli.programs;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.kernel.turn.Names;
import dev.vatline.runtime.value.Handle;
import dev.vatline.runtime.value.References;
import dev.vatline.runtime.value.Values;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Values as they are typed and printed on the command line. */
final class JsonValues {
    private static final String VAT_KEY = "$vat";
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private JsonValues() {}

    static List<@Nullable Object> parse(List<String> words, Directory directory) {
        List<@Nullable Object> values = new ArrayList<>();
        for (String word : words) {
            values.add(transform(
                    parse(word),
                    value ->
                            value instanceof Map<?, ?> map && map.size() == 1 && map.get(VAT_KEY) instanceof String name
                                    ? directory.lookup(name, Remote.class)
                                    : value));
        }
        return values;
    }

    static String show(@Nullable Object result) {
        return MAPPER.writeValueAsString(transform(result, value -> {
            Handle handle = References.handleOf(value);
            if (handle != null) {
                return Map.of("$reference", Names.show(handle.name()));
            }
            return value instanceof Promise<?> settled ? settled.get() : value;
        }));
    }

    private static @Nullable Object parse(String word) {
        try {
            return MAPPER.readValue(word, Object.class);
        } catch (JacksonException error) {
            if (word.stripLeading().matches("(?s)[\\[{\"].*")) {
                throw new IllegalArgumentException(
                        Values.quote(word) + " is not valid JSON: " + error.getOriginalMessage());
            }
            return word;
        }
    }

    /** Applies a change to every part of some plain data, from the inside out. */
    private static @Nullable Object transform(@Nullable Object data, Function<Object, @Nullable Object> change) {
        return switch (data) {
            case null -> null;
            case List<?> items -> {
                List<@Nullable Object> changed = new ArrayList<>();
                items.forEach(item -> changed.add(transform(item, change)));
                yield changed;
            }
            case Map<?, ?> fields -> {
                Map<Object, @Nullable Object> changed = new LinkedHashMap<>();
                fields.forEach((name, value) -> changed.put(name, transform(value, change)));
                yield change.apply(changed);
            }
            default -> change.apply(data);
        };
    }
}
