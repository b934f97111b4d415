package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.program.Schema.Role;
import dev.vatline.values.PlainValues;
import dev.vatline.values.ValueException;
import dev.vatline.wire.Value;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a call that a later version's vat may have sent, when the version that has been rolled back to cannot read it. Its sender
 * has acted on it, so it must wait. A call does not say who sent it, so it counts if the program calls that method itself, a
 * later version passes more to the method, and the arguments have that version's types and may use what it added.
 */
public final class LaterCalls {
    public static final LaterCalls NONE = new LaterCalls(Map.of(), Map.of(), Set.of());

    private static final Set<Role> LACKED_IN_CALLS = Set.of(Role.ARGUMENT, Role.COMPONENT, Role.CASE, Role.FORM);

    private enum Version {
        ANY,
        RUNNING
    }

    private final Map<String, Part> history;
    private final Map<String, Part> own;

    /** The paths that the running version lacks or has a narrower type at, in the methods that it calls. */
    private final Set<String> wider;

    private LaterCalls(Map<String, Part> history, Map<String, Part> own, Set<String> wider) {
        this.history = history;
        this.own = own;
        this.wider = wider;
    }

    public static LaterCalls of(Schema history, byte[] jar, LoadedProgram running) {
        Jar code = new Jar(jar);
        SchemaBuilder builder = new SchemaBuilder(new CodeReach(code.programClasses()));
        running.durableTypes().forEach(builder::addClass);
        Map<String, Part> own = builder.parts();
        Mentions mentions = new Mentions(code);
        Set<String> called = new HashSet<>();
        running.durableTypes()
                .forEach(type -> Coexistence.javaNames(type).forEach((path, name) -> {
                    if (mentions.mayCall(name)) {
                        called.add(path);
                    }
                }));
        Set<String> wider = new HashSet<>();
        history.parts().forEach((path, part) -> {
            Part known = own.get(path);
            boolean isWider = known == null
                    ? LACKED_IN_CALLS.contains(part.role()) && !part.is(Schema.Mark.REMOVED)
                    : part.role() != Role.RESULT && !Upgrade.canRead(part.type(), known.type());
            if (isWider) {
                String method = path.substring(0, path.indexOf("()") + 2);
                if (called.contains(method)) {
                    wider.add(path);
                }
            }
        });
        return new LaterCalls(history.parts(), own, wider);
    }

    /** Whether a message is such a call, to an object whose class has this saved name. */
    public boolean includes(String className, Value message) {
        try {
            if (wider.isEmpty() || !(PlainValues.of(message) instanceof List<?> call) || call.isEmpty()) {
                return false;
            }
            String method = Schema.methodPath(className, Role.METHOD, String.valueOf(call.getFirst()));
            Part omitted = history.get(method + " argument " + call.size());
            return mayHoldNews(method, call)
                    && (omitted == null || omitted.type().endsWith("?"))
                    && IntStream.range(1, call.size())
                            .allMatch(i -> fits(Version.ANY, method + " argument " + i, call.get(i)));
        } catch (ValueException _) {
            return false;
        }
    }

    /** Otherwise no version could read what the running one cannot. A widened type always counts, since even an absent value may be new there. */
    private boolean mayHoldNews(String method, List<?> call) {
        return wider.stream().anyMatch(path -> path.startsWith(method) && own.containsKey(path))
                || IntStream.range(1, call.size()).anyMatch(i -> {
                    String argument = method + " argument " + i;
                    return wider.stream().anyMatch(path -> path.startsWith(argument))
                            && !fits(Version.RUNNING, argument, call.get(i));
                });
    }

    /**
     * Whether a value is of the kind that the history, or the running version, has at a path. It looks into records, lists and enums.
     * Any other container is taken to fit only the history, so that a call is parked in case of doubt.
     */
    private boolean fits(Version version, String at, @Nullable Object value) {
        Map<String, Part> parts = partsOf(version);
        Part part = parts.get(at);
        if (value == null || part == null) {
            return value == null;
        }
        String path = part.sameAs().orElse(at);
        String type = Upgrade.plain(part.type());
        if (value instanceof Map<?, ?> fields && (type.equals("record") || parts.containsKey(path + "#2"))) {
            return (!(fields.get("@form") instanceof Long form)
                            || parts.containsKey(Schema.formPath(path, form.intValue())))
                    && fields.entrySet().stream()
                            .allMatch(field -> String.valueOf(field.getKey()).startsWith("@")
                                    || fitsSomeForm(version, path, String.valueOf(field.getKey()), field.getValue()));
        }
        return switch (type) {
            case "byte", "short", "integer", "long", "biginteger" ->
                value instanceof Long || value instanceof BigInteger;
            case "bigdecimal", "float", "double" -> value instanceof Number;
            case "boolean" -> value instanceof Boolean;
            case "string" -> value instanceof String;
            case "enum" -> parts.containsKey(path + "=" + value);
            case "list", "set", "sorted set" ->
                value instanceof List<?> items && items.stream().allMatch(item -> fits(version, path + "[]", item));
            case "record" -> false;
            default ->
                version == Version.ANY
                        || !(value instanceof Map || value instanceof List || type.equals("sealed interface"));
        };
    }

    private Map<String, Part> partsOf(Version version) {
        return version == Version.ANY ? history : own;
    }

    private boolean fitsSomeForm(Version version, String record, String component, @Nullable Object value) {
        return IntStream.iterate(
                        1, form -> partsOf(version).containsKey(Schema.formPath(record, form)), form -> form + 1)
                .anyMatch(form -> fits(version, Schema.fieldPath(Schema.formPath(record, form), component), value));
    }
}
