package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.program.Schema.Role;
import dev.vatline.values.PlainValues;
import dev.vatline.values.ValueException;
import dev.vatline.wire.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a call that a later version's vat may have sent, when the version that has been rolled back to cannot read it. Its sender
 * has acted on it, so it must wait. A call does not say who sent it, so it counts if the program calls that method itself, a
 * later version passes more to the method, and the arguments have that version's types.
 */
public final class LaterCalls {
    public static final LaterCalls NONE = new LaterCalls(Map.of(), Set.of());

    private static final Set<Role> LACKED_IN_CALLS = Set.of(Role.ARGUMENT, Role.COMPONENT, Role.CASE, Role.FORM);

    private final Map<String, Part> history;
    private final Set<String> widerMethods;

    private LaterCalls(Map<String, Part> history, Set<String> widerMethods) {
        this.history = history;
        this.widerMethods = widerMethods;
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
                    wider.add(method);
                }
            }
        });
        return new LaterCalls(history.parts(), wider);
    }

    /** Whether a message is such a call, to an object whose class has this saved name. */
    public boolean includes(String className, Value message) {
        try {
            if (widerMethods.isEmpty() || !(PlainValues.of(message) instanceof List<?> call) || call.isEmpty()) {
                return false;
            }
            String method = Schema.methodPath(className, Role.METHOD, String.valueOf(call.getFirst()));
            Part omitted = history.get(method + " argument " + call.size());
            return widerMethods.contains(method)
                    && (omitted == null || omitted.type().endsWith("?"))
                    && IntStream.range(1, call.size()).allMatch(i -> fits(method + " argument " + i, call.get(i)));
        } catch (ValueException _) {
            return false;
        }
    }

    /** Whether a value is of the kind that the history has at a path. It looks into records, lists and enums, and accepts any other type. */
    private boolean fits(String at, @Nullable Object value) {
        Part part = history.get(at);
        if (value == null || part == null) {
            return value == null;
        }
        String path = part.sameAs().orElse(at);
        String type = Upgrade.plain(part.type());
        if (value instanceof Map<?, ?> fields && (type.equals("record") || history.containsKey(path + "#2"))) {
            return fields.entrySet().stream()
                    .allMatch(field -> String.valueOf(field.getKey()).startsWith("@")
                            || fitsSomeForm(path, String.valueOf(field.getKey()), field.getValue()));
        }
        return switch (type) {
            case "byte", "short", "integer", "long", "biginteger", "bigdecimal", "float", "double" ->
                value instanceof Number;
            case "boolean" -> value instanceof Boolean;
            case "string" -> value instanceof String;
            case "enum" -> history.containsKey(path + "=" + value);
            case "list", "set", "sorted set" ->
                value instanceof List<?> items && items.stream().allMatch(item -> fits(path + "[]", item));
            case "record" -> false;
            default -> true;
        };
    }

    private boolean fitsSomeForm(String record, String component, @Nullable Object value) {
        return IntStream.iterate(1, form -> history.containsKey(Schema.formPath(record, form)), form -> form + 1)
                .anyMatch(form -> fits(Schema.fieldPath(Schema.formPath(record, form), component), value));
    }
}
