package dev.vatline.gateway.call;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.values.Handle;
import dev.vatline.values.References;
import dev.vatline.values.Values;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Values as JSON: on the command line, and in HTTP requests. */
public final class JsonValues {
    private static final String VAT_KEY = "$vat";

    /** A token of two bytes can become an object of fifty, so a limit on bytes alone would not bound memory. */
    private static final StreamReadConstraints LIMITS = StreamReadConstraints.builder()
            .maxTokenCount(1_100_000)
            .maxNestingDepth(220)
            .maxStringLength(24 << 20)
            .maxNumberLength(1300)
            .build();

    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(LIMITS)
                    .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private JsonValues() {}

    /** Plain data. If it cannot be read, the message says why, to follow a word for what was being read. */
    public static @Nullable Object read(byte[] json) {
        try {
            return MAPPER.readValue(json, Object.class);
        } catch (JacksonException | NumberFormatException error) {
            String why = error instanceof JacksonException known ? known.getOriginalMessage() : error.getMessage();
            throw new IllegalArgumentException("is not JSON within the limits: " + why, error);
        }
    }

    /** A word that is not JSON is a string. */
    public static List<@Nullable Object> parse(List<String> words, Directory directory) {
        return link(words.stream().map(JsonValues::parse).toList(), name -> directory.lookup(name, Remote.class));
    }

    /** Replaces each <code>{"$vat": NAME}</code> with a reference. */
    static List<@Nullable Object> link(List<?> arguments, Function<String, Remote> lookUp) {
        List<@Nullable Object> values = new ArrayList<>();
        for (Object argument : arguments) {
            values.add(transform(
                    argument,
                    value ->
                            value instanceof Map<?, ?> map && map.size() == 1 && map.get(VAT_KEY) instanceof String name
                                    ? lookUp.apply(name)
                                    : value));
        }
        return values;
    }

    public static String show(@Nullable Object result) {
        return MAPPER.writeValueAsString(transform(result, value -> {
            Handle handle = References.handleOf(value);
            if (handle != null) {
                return Map.of("$reference", handle.show());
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
