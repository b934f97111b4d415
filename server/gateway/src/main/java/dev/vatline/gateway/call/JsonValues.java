package dev.vatline.gateway.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Numbers;
import dev.vatline.values.PlainRecord;
import dev.vatline.values.References;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.ShownNames;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Values as JSON: on the command line, and in HTTP requests. An object whose only key is {@code $vat} or {@code
 * $reference} stands for a reference, and one whose only key is {@code $decimal} for a number. So data of those forms is wrapped in one whose only key is {@code $data}.
 */
public final class JsonValues {
    private static final int MOST_BYTES = 1 << 30;
    private static final String VAT_KEY = "$vat";
    private static final String REFERENCE_KEY = "$reference";
    public static final String DECIMAL_KEY = "$decimal";
    public static final String DATA_KEY = "$data";
    private static final Set<Object> RESERVED_KEYS = Set.of(VAT_KEY, REFERENCE_KEY, DECIMAL_KEY, DATA_KEY);
    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:\\\\|u([dD][89a-fA-F]\\p{XDigit}{2}))");
    private static final Pattern MEANT_AS_JSON =
            Pattern.compile("(?s)[\\[{\"].*|-?(0|[1-9]\\d*+)(\\.\\d++)?([eE][-+]?\\d++)?");

    /** A token of two bytes can become an object of fifty, so a limit on bytes alone would not bound memory. */
    private static final StreamReadConstraints LIMITS = StreamReadConstraints.builder()
            .maxTokenCount(1_100_000)
            .maxNestingDepth(220)
            .maxStringLength(24 << 20)
            .maxNameLength(24 << 20)
            .maxNumberLength(1300)
            .build();

    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(LIMITS)
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .build();

    private static final ObjectWriter SORTING = MAPPER.writer().with(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);

    private JsonValues() {}

    /** Plain data. If it cannot be read, the message says why, to follow a word for what was being read. */
    public static @Nullable Object read(byte[] json) {
        try {
            String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(json)).toString();
            return read(text.startsWith("\uFEFF") ? text.substring(1) : text);
        } catch (CharacterCodingException error) {
            throw new IllegalArgumentException("is not in UTF-8", error);
        } catch (JacksonException error) {
            throw new IllegalArgumentException("is not JSON within the limits: " + error.getOriginalMessage(), error);
        }
    }

    /** A word that is not JSON is a string. */
    public static List<@Nullable Object> parse(List<String> words, FrontDesk desk) {
        return link(words.stream().map(JsonValues::parse).toList(), desk);
    }

    /** The same arguments, with objects that say when they were written, in the cluster's time. */
    public static List<@Nullable Object> dated(List<?> arguments, long dateMillis) {
        return eachItem(arguments, argument -> withDate(argument, dateMillis));
    }

    private static @Nullable Object withDate(@Nullable Object json, long dateMillis) {
        if (json instanceof Map<?, ?> fields) {
            PlainRecord dated = PlainRecord.speltOutAt(dateMillis);
            fields.forEach((name, field) -> dated.put(name, withDate(field, dateMillis)));
            return dated;
        }
        return json instanceof List<?> items ? dated(items, dateMillis) : json;
    }

    /** Replaces each <code>{"$vat": NAME}</code> and <code>{"$reference": NAME}</code> with a reference, and each <code>{"$decimal": DIGITS}</code> with its number. */
    static List<@Nullable Object> link(List<?> arguments, FrontDesk desk) {
        return eachItem(arguments, argument -> linked(argument, desk));
    }

    /**
     * A result, in the form that means the same as an argument.
     *
     * @param marks what {@link #keepReferences} gave
     */
    public static String show(@Nullable Object result, Map<?, ?> marks) {
        return write(shown(result, marks, new HashMap<>()));
    }

    /** As {@link #show}, by {@link #writeLine}. */
    static byte @Nullable [] showLine(@Nullable Object result, Map<?, ?> marks, IntPredicate hasRoom) {
        return writeLine(shown(result, marks, new HashMap<>()), hasRoom);
    }

    /** Plain data as a line of UTF-8. It is null, and takes no memory, unless there is room for so many bytes. */
    public static byte @Nullable [] writeLine(@Nullable Object data, IntPredicate hasRoom) {
        long size = writeTo(null, data) + 1;
        if (size > MOST_BYTES || !hasRoom.test((int) size)) {
            return null;
        }
        ByteBuffer line = ByteBuffer.allocate((int) size);
        var _ = writeTo(line, data);
        return line.put((byte) '\n').array();
    }

    /** Returns how many bytes that is. With no buffer, it only counts. */
    private static long writeTo(@Nullable ByteBuffer buffer, @Nullable Object data) {
        long[] count = {0};
        MAPPER.writeValue(
                new OutputStream() {
                    @Override
                    public void write(int one) {
                        write(new byte[] {(byte) one}, 0, 1);
                    }

                    @Override
                    public void write(byte[] bytes, int from, int length) {
                        count[0] += length;
                        if (buffer != null) {
                            buffer.put(bytes, from, length);
                        }
                    }
                },
                data);
        return count[0];
    }

    /** Lets the references that a result is shown with be sent back, once the promise has settled. Null if it has none. */
    public static @Nullable Promise<Map<String, Long>> keepReferences(@Nullable Object result, FrontDesk desk) {
        Map<String, Remote> references = new LinkedHashMap<>();
        var _ = shown(result, Map.of(), references);
        return references.isEmpty() ? null : desk.keepShown(references);
    }

    /** Plain data as it is. */
    public static String write(@Nullable Object data) {
        return MAPPER.writeValueAsString(data);
    }

    /** The same text for all data that differs only in the order of keys. */
    static String writeSorted(Object data) {
        return SORTING.writeValueAsString(data);
    }

    private static @Nullable Object parse(String word) {
        try {
            return read(word);
        } catch (JacksonException error) {
            if (MEANT_AS_JSON.matcher(word.strip()).matches()) {
                throw new IllegalArgumentException(
                        Values.quote(word) + " is not valid JSON: " + error.getOriginalMessage());
            }
            return word;
        }
    }

    private static @Nullable Object read(String json) {
        try (JsonParser in = MAPPER.createParser(withPlainSurrogates(json))) {
            in.nextToken();
            Object value = value(in);
            if (in.nextToken() != null) {
                throw new StreamReadException(in, "more follows its end");
            }
            return value;
        } catch (NumberFormatException error) {
            throw new StreamReadException(null, error.getMessage(), error);
        }
    }

    /** Jackson would refuse the whole text for half of an escaped pair in a key, where only the call that has it should fail. */
    private static String withPlainSurrogates(String json) {
        return json.indexOf('\\') < 0
                ? json
                : ESCAPE.matcher(json)
                        .replaceAll(found -> found.group(1) == null
                                ? "$0"
                                : Character.toString(HexFormat.fromHexDigits(found.group(1))));
    }

    /** No number is rounded. A decimal has no negative zero, so the form in which a double shows that is a double. */
    private static @Nullable Object value(JsonParser in) {
        return switch (in.currentToken()) {
            case START_ARRAY -> {
                List<@Nullable Object> items = new ArrayList<>();
                while (in.nextToken() != JsonToken.END_ARRAY) {
                    items.add(value(in));
                }
                yield items;
            }
            case START_OBJECT -> {
                Map<String, @Nullable Object> fields = new LinkedHashMap<>();
                for (String name = in.nextName(); name != null; name = in.nextName()) {
                    in.nextToken();
                    fields.put(name, value(in));
                }
                yield fields;
            }
            case VALUE_STRING -> in.getString();
            case VALUE_NUMBER_INT -> in.getNumberValue();
            case VALUE_NUMBER_FLOAT -> in.getString().equals("-0.0") ? Double.valueOf(-0.0) : in.getDecimalValue();
            case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
            case VALUE_NULL -> null;
            case null, default -> throw new StreamReadException(in, "it is empty");
        };
    }

    private static @Nullable Object linked(@Nullable Object json, FrontDesk desk) {
        if (json instanceof List<?> items) {
            return link(items, desk);
        }
        if (!(json instanceof Map<?, ?> fields)) {
            return json;
        }
        if (!looksReserved(fields)) {
            return eachField(fields, field -> linked(field, desk));
        } else if (fields.get(VAT_KEY) instanceof String name) {
            return desk.lookup(name, "");
        } else if (fields.get(REFERENCE_KEY) instanceof String name) {
            return desk.shown(name);
        } else if (fields.get(DECIMAL_KEY) instanceof String digits) {
            return Numbers.decimal(digits);
        } else if (fields.get(DATA_KEY) instanceof Map<?, ?> data) {
            return eachField(data, field -> linked(field, desk));
        }
        throw ValueException.wrongType(
                "$vat and $reference take a name, $decimal takes a string, and $data takes an object");
    }

    private static @Nullable Object shown(@Nullable Object value, Map<?, ?> marks, Map<String, Remote> references) {
        NameHandle handle = References.handleOf(value);
        if (handle != null) {
            if (value instanceof Remote reference && Names.kind(handle.name()) != Names.Kind.RESOLVER) {
                references.put(handle.show(), reference);
            }
            long mark = marks.get(handle.show()) instanceof Long kept ? kept : 0;
            return Map.of(REFERENCE_KEY, ShownNames.withMark(handle.show(), mark));
        }
        UnaryOperator<@Nullable Object> show = part -> shown(part, marks, references);
        return switch (value) {
            case Promise<?> settled -> show.apply(settled.get());
            case List<?> items -> eachItem(items, show);
            case Map<?, ?> fields when looksReserved(fields) -> Map.of(DATA_KEY, eachField(fields, show));
            case Map<?, ?> fields -> eachField(PlainRecord.toShow(fields), show);
            case null, default -> value;
        };
    }

    private static boolean looksReserved(Map<?, ?> fields) {
        return fields.size() == 1 && RESERVED_KEYS.containsAll(fields.keySet());
    }

    public static List<@Nullable Object> eachItem(List<?> items, UnaryOperator<@Nullable Object> change) {
        List<@Nullable Object> changed = new ArrayList<>(items.size());
        items.forEach(item -> changed.add(change.apply(item)));
        return changed;
    }

    public static Map<Object, @Nullable Object> eachField(Map<?, ?> fields, UnaryOperator<@Nullable Object> change) {
        Map<Object, @Nullable Object> changed =
                fields instanceof PlainRecord plain ? plain.emptied() : LinkedHashMap.newLinkedHashMap(fields.size());
        fields.forEach((name, field) -> changed.put(name, change.apply(field)));
        return changed;
    }
}
