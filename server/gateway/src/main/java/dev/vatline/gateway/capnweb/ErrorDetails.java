package dev.vatline.gateway.capnweb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.api.Failure;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.values.Outcomes;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a JavaScript error has besides its message. It crosses the cluster as a failure's details, in Cap'n Web's JSON.
 *
 * <p>Only data is kept. That is checked on the way out as well, because a program can give a failure any details, and a
 * reference among them would be one of the reader's session.
 *
 * @param name of its class
 */
record ErrorDetails(String name, Map<Object, @Nullable Object> properties) {
    /** A failure has these itself, so any other error's are kept under another name. */
    private static final Map<Object, Object> OWN =
            Map.of("type", "ownType", "certainty", "ownCertainty", "origin", "ownOrigin");

    private static final int MOST_DEPTH = 16;
    private static final String BASE64 = "[A-Za-z0-9+/]*+={0,2}";

    /** Keeps the first properties that fit. */
    static String write(String type, String name, Map<?, ?> properties) {
        Map<Object, @Nullable Object> kept = new LinkedHashMap<>();
        int room = Outcomes.DETAILS_CHARS - json(name, Map.of()).length();
        boolean isFailure = certaintyIn(properties) != null;
        for (Map.Entry<Object, @Nullable Object> property : data(properties, 0).entrySet()) {
            Object key = OWN.getOrDefault(property.getKey(), property.getKey());
            int chars =
                    JsonValues.write(Arrays.asList(key, property.getValue())).length();
            if (!(isFailure && OWN.containsKey(property.getKey())) && chars <= room) {
                kept.put(key, property.getValue());
                room -= chars;
            }
        }
        return kept.isEmpty() && (name.equals(type) || name.equals("Error")) ? "" : json(name, kept);
    }

    /** Null unless the error is a failure that JavaScript was given. */
    static Failure.@Nullable Certainty certaintyIn(Map<?, ?> properties) {
        return Arrays.stream(Failure.Certainty.values())
                .filter(certainty -> certainty.name().equals(properties.get("certainty")))
                .findFirst()
                .orElse(null);
    }

    /** Details that are not of this form count as none. */
    static ErrorDetails of(Failure failure) {
        try {
            if (!failure.details().isEmpty()
                    && JsonValues.read(failure.details().getBytes(UTF_8)) instanceof Map<?, ?> details
                    && details.get("name") instanceof String name
                    && details.get("properties") instanceof Map<?, ?> properties) {
                return new ErrorDetails(name, data(properties, 0));
            }
        } catch (IllegalArgumentException notJson) {
            // The failure is still worth delivering.
        }
        return new ErrorDetails(failure.type(), Map.of());
    }

    /** Whether {@link #of} loses nothing of a failure's details. */
    static boolean areWhole(Failure failure) {
        ErrorDetails read = of(failure);
        return json(read.name(), read.properties()).equals(failure.details());
    }

    private static String json(String name, Map<?, ?> properties) {
        Map<String, Object> details = new LinkedHashMap<>();
        details.put("name", name);
        details.put("properties", properties);
        return JsonValues.write(details);
    }

    /** The properties that are data. A cause stays even if some of its own properties cannot. */
    private static Map<Object, @Nullable Object> data(Map<?, ?> properties, int depth) {
        Map<Object, @Nullable Object> kept = new LinkedHashMap<>();
        properties.forEach((name, given) -> {
            Object value = depth < MOST_DEPTH && given instanceof List<?> form && isError(form)
                    ? Arrays.asList("error", form.get(1), form.get(2), null, data(propertiesOf(form), depth + 1))
                    : given;
            if (isData(value, depth)) {
                kept.put(name, value);
            }
        });
        return kept;
    }

    private static boolean isData(@Nullable Object json, int depth) {
        return depth <= MOST_DEPTH
                && switch (json) {
                    case Map<?, ?> fields -> fields.values().stream().allMatch(field -> isData(field, depth + 1));
                    case List<?> wrapper
                    when wrapper.size() == 1 && wrapper.getFirst() instanceof List<?> items ->
                        items.stream().allMatch(item -> isData(item, depth + 1));
                    case List<?> form when isError(form) -> isData(propertiesOf(form), depth);
                    case List<?> form -> isScalar(form);
                    case null, default -> true;
                };
    }

    private static boolean isScalar(List<?> form) {
        Object content = form.size() == 2 ? form.get(1) : null;
        return switch (form.isEmpty() ? "" : String.valueOf(form.getFirst())) {
            case "undefined", "inf", "-inf", "nan" -> form.size() == 1;
            case "date" -> content instanceof Number;
            case "bigint" -> content instanceof String digits && digits.matches("-?[0-9]{1,1300}");
            case "bytes" -> content instanceof String text && text.matches(BASE64) && isWholeBase64(text);
            default -> false;
        };
    }

    private static boolean isWholeBase64(String text) {
        return text.length() % 4 == 0 || (text.length() % 4 > 1 && !text.endsWith("="));
    }

    private static boolean isError(List<?> form) {
        return form.size() >= 3
                && "error".equals(form.getFirst())
                && form.get(1) instanceof String
                && form.get(2) instanceof String
                && (form.size() < 5 || form.get(4) instanceof Map);
    }

    static Map<?, ?> propertiesOf(List<?> error) {
        return error.size() > 4 && error.get(4) instanceof Map<?, ?> given ? given : Map.of();
    }
}
