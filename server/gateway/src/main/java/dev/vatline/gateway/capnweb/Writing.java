package dev.vatline.gateway.capnweb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.api.Failure;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.values.PlainRecord;
import dev.vatline.values.References;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes one message for JavaScript. Values that it could not read exactly are refused, never changed. */
final class Writing {
    /** The client ends its session when it gets a larger message. */
    static final int MESSAGE_BYTES = 32 << 20;

    static final long SAFE_INTEGER = (1L << 53) - 1;
    private static final int MOST_DEPTH = 200;
    private static final JsonFactory JSON = new JsonFactory();

    /** The client deletes these keys from what it receives, and says nothing. */
    private static final Set<String> DROPPED_KEYS = Set.of(
            "__defineGetter__",
            "__defineSetter__",
            "__lookupGetter__",
            "__lookupSetter__",
            "__proto__",
            "constructor",
            "hasOwnProperty",
            "isPrototypeOf",
            "propertyIsEnumerable",
            "toJSON",
            "toLocaleString",
            "toString",
            "valueOf");

    private static final List<String> FAILURE_FIELDS = List.of("certainty", "type", "message", "origin", "details");

    private final ConversationSlots slots;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(64);
    private final JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), bytes);
    private final List<Long> exported = new ArrayList<>(0);

    private Writing(ConversationSlots slots, String kind) {
        this.slots = slots;
        out.writeStartArray().writeString(kind);
    }

    /** For {@code pull} and {@code release}. */
    static byte[] numbers(String kind, long... numbers) {
        var text = new StringBuilder("[\"").append(kind).append('"');
        for (long number : numbers) {
            text.append(',').append(number);
        }
        return text.append(']').toString().getBytes(UTF_8);
    }

    static byte[] resolve(ConversationSlots slots, long id, @Nullable Object value) {
        Writing writing = new Writing(slots, "resolve");
        writing.out.writeNumber(id);
        return writing.finish(() -> writing.value(value, 0));
    }

    static byte[] reject(ConversationSlots slots, long id, Failure failure) {
        Writing writing = new Writing(slots, "reject");
        writing.out.writeNumber(id);
        return writing.finish(() -> writing.error(failure));
    }

    static byte[] abort(ConversationSlots slots, Failure failure) {
        Writing writing = new Writing(slots, "abort");
        return writing.finish(() -> writing.error(failure));
    }

    static byte[] call(ConversationSlots slots, long target, String method, List<?> arguments) {
        Writing writing = new Writing(slots, "push");
        JsonGenerator out = writing.out;
        out.writeStartArray().writeString("pipeline").writeNumber(target);
        out.writeStartArray().writeString(method).writeEndArray();
        return writing.finish(() -> {
            writing.items(arguments, 0);
            out.writeEndArray();
        });
    }

    private byte[] finish(Runnable content) {
        try {
            content.run();
            out.writeEndArray().close();
            checkSize();
            return bytes.toByteArray();
        } catch (Failure failure) {
            exported.forEach(slots::release);
            throw failure;
        }
    }

    private void value(@Nullable Object value, int depth) {
        checkSize();
        if (depth > MOST_DEPTH) {
            throw Problems.unknown("ValueTooDeep", "a value is nested more than " + MOST_DEPTH + " deep");
        }
        switch (value) {
            case null -> out.writeNull();
            case String text -> out.writeString(text);
            case Boolean flag -> out.writeBoolean(flag);
            case Number number -> number(number);
            case byte[] data -> tagged("bytes").writeBinary(data).writeEndArray();
            case Instant time -> tagged("date").writeNumber(time.toEpochMilli()).writeEndArray();
            case Failure failure -> error(failure);
            case List<?> items -> {
                out.writeStartArray();
                items(items, depth);
                out.writeEndArray();
            }
            case Map<?, ?> fields
            when DecimalForm.leadsToOne(fields) -> {
                out.writeStartObject().writeName(JsonValues.DATA_KEY);
                fields(fields, depth + 1);
                out.writeEndObject();
            }
            case Map<?, ?> fields ->
                failureIn(fields).ifPresentOrElse(this::error, () -> fields(PlainRecord.toShow(fields), depth));
            // Also the caller's own objects: if it knew them for its own, its next calls would overtake those under
            // way.
            default -> {
                exported.add(slots.export(Objects.requireNonNull(References.handleOf(value))));
                tagged("export").writeNumber(exported.getLast()).writeEndArray();
            }
        }
    }

    private void items(List<?> items, int depth) {
        out.writeStartArray();
        items.forEach(item -> value(item, depth + 1));
        out.writeEndArray();
    }

    private void fields(Map<?, ?> fields, int depth) {
        out.writeStartObject();
        fields.forEach((name, field) -> {
            if (DROPPED_KEYS.contains(name.toString())) {
                throw Problems.unknown(
                        "UnsupportedFeature", "Cap'n Web would drop the key \"" + name + "\" from this value");
            }
            out.writeName(name.toString());
            value(field, depth + 1);
        });
        out.writeEndObject();
    }

    private void number(Number number) {
        double near = number.doubleValue();
        switch (number) {
            case BigDecimal exact when comesBackTheSame(exact, near) -> out.writeNumber(near);
            case BigDecimal exact -> out.writeString(exact.toString());
            case Double _, Float _ when Double.isFinite(near) -> out.writeNumber(number.toString());
            case Double _, Float _ ->
                tagged(Double.isNaN(near) ? "nan" : near > 0 ? "inf" : "-inf").writeEndArray();
            case Number _ when Math.abs(near) <= (double) SAFE_INTEGER -> out.writeNumber(number.longValue());
            default -> tagged("bigint").writeString(number.toString()).writeEndArray();
        }
    }

    /** JavaScript writes a number with no zero after its last decimal, and with an exponent only from 10^21. */
    private static boolean comesBackTheSame(BigDecimal exact, double near) {
        if (!Double.isFinite(near)) {
            return false;
        }
        BigDecimal written = BigDecimal.valueOf(near).stripTrailingZeros();
        int scale = Math.abs(near) < 1e21 ? Math.max(0, written.scale()) : written.scale();
        return exact.compareTo(written) == 0 && exact.scale() == scale;
    }

    /** A failure inside a value is read as a map of exactly its fields, in their order. */
    private static Optional<Failure> failureIn(Map<?, ?> fields) {
        int size = fields.containsKey("details") ? FAILURE_FIELDS.size() : FAILURE_FIELDS.size() - 1;
        if (fields.size() != size
                || !new ArrayList<>(fields.keySet()).equals(FAILURE_FIELDS.subList(0, size))
                || !fields.values().stream().allMatch(String.class::isInstance)) {
            return Optional.empty();
        }
        UnaryOperator<String> text = name -> Objects.toString(fields.get(name), "");
        return Stream.of(Failure.Certainty.values())
                .filter(certainty -> certainty.name().equals(text.apply("certainty")))
                .findFirst()
                .map(it -> new Failure(
                        it, text.apply("type"), text.apply("message"), text.apply("origin"), text.apply("details")))
                .filter(failure -> !fields.containsKey("details") || ErrorDetails.areWhole(failure));
    }

    private void error(Failure failure) {
        ErrorDetails details = ErrorDetails.of(failure);
        tagged("error")
                .writeString(details.name())
                .writeString(failure.message())
                .writeNull();
        out.writeStartObject();
        details.properties()
                .forEach((name, value) -> out.writeName(name.toString()).writeRawValue(JsonValues.write(value)));
        out.writeStringProperty("type", failure.type())
                .writeStringProperty("certainty", failure.certainty().name())
                .writeStringProperty("origin", failure.origin());
        out.writeEndObject().writeEndArray();
    }

    private JsonGenerator tagged(String tag) {
        return out.writeStartArray().writeString(tag);
    }

    private void checkSize() {
        if (bytes.size() > MESSAGE_BYTES) {
            throw Problems.unknown("ValueTooLarge", "a value takes more than 32 MiB as JSON");
        }
    }
}
