package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.values.Numbers;
import dev.vatline.values.PlainRecord;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the values of one message. A feature that is not supported fails only the call that uses it. */
final class MessageReader {
    private static final int MOST_DIGITS = 1300;
    private static final int ITEM_BYTES = 64;
    private static final Map<String, String> UNSUPPORTED = Map.of(
            "remap", ".map(): await the list, and loop over it",
            "readable", "a ReadableStream",
            "writable", "a WritableStream",
            "blob", "a Blob: pass a Uint8Array",
            "url", "a URL: pass its text",
            "regexp", "a RegExp: pass its source",
            "headers", "Headers",
            "request", "a Request",
            "response", "a Response");

    private final ConversationSlots slots;
    private final Guests guests;
    private final List<Slot> mentioned = new ArrayList<>(1);
    private @Nullable Failure refusal;
    private boolean hasPaths;
    private long bytes;

    MessageReader(ConversationSlots slots, Guests guests) {
        this.slots = slots;
        this.guests = guests;
    }

    static long id(List<?> form, int position) {
        if (position < form.size()
                && form.get(position) instanceof Number id
                && (id instanceof Integer || id instanceof Long)) {
            return id.longValue();
        }
        throw malformed(form);
    }

    static List<?> list(List<?> form, int position) {
        return part(form, position, List.class);
    }

    private static <T> T part(List<?> form, int position, Class<T> type) {
        if (position < form.size() && type.isInstance(form.get(position))) {
            return type.cast(form.get(position));
        }
        throw malformed(form);
    }

    static Problems.Breach malformed(List<?> form) {
        return new Problems.Breach(
                !form.isEmpty() && form.getFirst() instanceof String tag
                        ? Values.quote(tag) + " is unknown, or its parts are not as Cap'n Web has them"
                        : "an array is neither a tagged form nor wrapped in another");
    }

    /** The whole of what was read. If some of it cannot be used, this lets go of the rest and throws why. */
    Expression finish(@Nullable Object value) {
        if (refusal != null) {
            letGo();
            throw refusal;
        }
        return new Expression(value, mentioned, hasPaths, bytes);
    }

    void refuse(Failure failure) {
        refusal = refusal == null ? failure : refusal;
    }

    /** Null, with a refusal, if the slot is gone. */
    Slot.@Nullable Path path(long id, List<?> steps) {
        Slot slot = id == 0 ? null : slots.find(id);
        if (steps.stream().anyMatch(step -> !(step instanceof String || step instanceof Number))) {
            throw new Problems.Breach("a path has a step that is neither a string nor a number");
        }
        if (slot == null) {
            refuse(
                    id == 0
                            ? Problems.unsupported("passing the main object, or reading its properties")
                            : Problems.gone());
            return null;
        }
        slot.uses++;
        slots.see(slot);
        mentioned.add(slot);
        return new Slot.Path(slot, steps);
    }

    List<@Nullable Object> items(List<?> json) {
        return JsonValues.eachItem(json, this::value);
    }

    @Nullable
    Object value(@Nullable Object json) {
        bytes += ITEM_BYTES + (json instanceof String text ? text.length() : 0);
        return switch (json) {
            case List<?> wrapper
            when wrapper.size() == 1 && wrapper.getFirst() instanceof List<?> items -> items(items);
            case List<?> form when !form.isEmpty() && form.getFirst() instanceof String tag -> tagged(tag, form);
            case List<?> other -> throw malformed(other);
            case Map<?, ?> fields when DecimalForm.is(fields) -> decimal(fields.get(JsonValues.DECIMAL_KEY));
            case Map<?, ?> wrapper
            when DecimalForm.leadsToOne(wrapper) ->
                dated((Map<?, ?>) Objects.requireNonNull(wrapper.get(JsonValues.DATA_KEY)));
            case Map<?, ?> fields -> dated(fields);
            // JavaScript has already rounded it, so no whole type may take it for exact.
            case Long number
            when number > Writing.SAFE_INTEGER || number < -Writing.SAFE_INTEGER -> BigDecimal.valueOf(number);
            case BigInteger number -> new BigDecimal(number);
            case null, default -> json;
        };
    }

    private @Nullable BigDecimal decimal(@Nullable Object json) {
        try {
            if (json instanceof String digits) {
                return Numbers.decimal(digits);
            }
            discard(json);
            throw ValueException.wrongType("$decimal takes a string");
        } catch (ValueException wrong) {
            refuse(Problems.notSent(wrong));
            return null;
        }
    }

    /** It is dated now, since its call may wait here across an upgrade. */
    private PlainRecord dated(Map<?, ?> fields) {
        PlainRecord dated = PlainRecord.speltOutAt(slots.nowMillis());
        fields.forEach((name, field) -> dated.put(name, value(field)));
        return dated;
    }

    /** Reads a value that will not be used, since the other side keeps what it exported in it until that is released. */
    void discard(@Nullable Object json) {
        var unused = new MessageReader(slots, guests);
        unused.value(json);
        unused.letGo();
    }

    /** Gives up all that was read, in place of {@link #finish}. */
    void letGo() {
        slots.letGo(mentioned);
    }

    private @Nullable Object tagged(String tag, List<?> form) {
        try {
            return switch (tag) {
                case "undefined" -> null;
                case "inf" -> Double.POSITIVE_INFINITY;
                case "-inf" -> Double.NEGATIVE_INFINITY;
                case "nan" -> Double.NaN;
                case "bigint" -> bigInteger(part(form, 1, String.class));
                case "date" -> form.contains(null) ? unsupported("an invalid Date") : Instant.ofEpochMilli(id(form, 1));
                case "bytes" -> bytes(form);
                case "error" -> error(form);
                case "set" -> discarded(list(form, 1), "a Set: pass an array");
                case "map" -> discarded(keysAndValues(form), "a Map: pass an object");
                case "import", "pipeline" -> mention(form);
                case "export" -> guest(guests.object(id(form, 1)));
                case "promise" -> guest(guests.promise(id(form, 1)));
                default -> unsupported(tag, form);
            };
        } catch (IllegalArgumentException notDigitsOrBase64) {
            throw malformed(form);
        }
    }

    private @Nullable Object mention(List<?> form) {
        hasPaths = true;
        if (form.size() > 3) {
            discard(List.of(list(form, 3)));
            return unsupported("a call inside a value");
        }
        return path(id(form, 1), form.size() > 2 ? list(form, 2) : List.of());
    }

    private @Nullable Object guest(@Nullable Slot slot) {
        if (slot == null) {
            return unsupported("passing your own object or promise in an HTTP batch: use a WebSocket");
        }
        hasPaths = true;
        mentioned.add(slot);
        return new Slot.Path(slot, List.of());
    }

    private @Nullable Object bigInteger(String digits) {
        return digits.length() > MOST_DIGITS ? unsupported("a bigint of more than 4096 bits") : new BigInteger(digits);
    }

    private @Nullable Object bytes(List<?> form) {
        String container = form.size() > 2 ? part(form, 2, String.class) : "Uint8Array";
        if (!container.equals("Uint8Array") && !container.equals("ArrayBuffer")) {
            return unsupported(Values.quote(container) + ": pass a Uint8Array or an array");
        }
        byte[] decoded = Base64.getDecoder().decode(part(form, 1, String.class));
        bytes += decoded.length;
        return decoded;
    }

    /** A failure that JavaScript sends back is still the same one. Its other properties become details, if they are data. */
    private Failure error(List<?> form) {
        Map<?, ?> properties = ErrorDetails.propertiesOf(form);
        discard(properties);
        String message = form.size() > 2 ? describe(form.get(2)) : "";
        String name = form.size() > 1 && form.get(1) instanceof String given ? given : "Error";
        Failure.Certainty certainty = ErrorDetails.certaintyIn(properties);
        String type = certainty != null && properties.get("type") instanceof String own ? own : name;
        return new Failure(
                Objects.requireNonNullElse(certainty, Failure.Certainty.THREW),
                type,
                message,
                certainty != null && properties.get("origin") instanceof String origin ? origin : "JavaScript",
                ErrorDetails.write(type, name, properties));
    }

    /** A message for whatever was thrown, or was given to an error as its message. */
    static String describe(@Nullable Object thrown) {
        return switch (thrown) {
            case null -> "";
            case Map<?, ?> fields when fields.get("message") instanceof String message -> message;
            case Map<?, ?> fields ->
                fields.entrySet().stream()
                        .filter(field -> field.getValue() instanceof String || field.getValue() instanceof Number)
                        .map(field -> field.getKey() + ": " + field.getValue())
                        .collect(Collectors.joining(", "));
            case String _, Number _, Boolean _ -> thrown.toString();
            default -> "";
        };
    }

    private @Nullable Object unsupported(String tag, List<?> form) {
        // The other side keeps what it exported until it is released.
        switch (tag) {
            case "writable" -> guests.dismiss(id(form, 1));
            case "remap" -> discard(List.of(list(form, 3)));
            default -> {}
        }
        // A later version of Cap'n Web may have more kinds of value.
        return unsupported(UNSUPPORTED.getOrDefault(tag, "a value of the kind " + Values.quote(tag)));
    }

    private static List<?> keysAndValues(List<?> map) {
        List<?> entries = list(map, 1);
        return IntStream.range(0, entries.size())
                .mapToObj(index -> list(entries, index))
                .flatMap(List::stream)
                .toList();
    }

    private @Nullable Object discarded(List<?> parts, String feature) {
        discard(List.of(parts));
        return unsupported(feature);
    }

    private @Nullable Object unsupported(String feature) {
        refuse(Problems.unsupported(feature));
        return null;
    }
}
