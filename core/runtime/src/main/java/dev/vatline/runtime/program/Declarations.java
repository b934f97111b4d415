package dev.vatline.runtime.program;

import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.values.RemoteType;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where in a jar's source the parts of its {@link Schema} are. A part inside a member is given that member's line. */
public final class Declarations {
    private final SourceLines places;
    private final Schema schema;
    private final Map<String, Supplier<String>> byPath = new HashMap<>();

    /** Reads the jar again, so it is for a refusal only. */
    public Declarations(byte[] jar, Collection<ObjectType> types) {
        places = new SourceLines(new Jar(jar).programClasses());
        schema = Schema.of(jar, types);
        types.forEach(this::addClass);
    }

    /** The problem, after its class and line if the jar has a class that it concerns. */
    public String show(Upgrade.Problem problem) {
        String path = problem.near();
        while (!byPath.containsKey(path) && schema.parts().containsKey(path)) {
            path = Objects.requireNonNull(schema.parts().get(path)).parent();
        }
        Supplier<String> place = byPath.get(path);
        return place == null ? problem.text() : place.get() + ": " + problem.text();
    }

    private void addClass(ObjectType type) {
        String name = type.savedName();
        String owner = SourceLines.nameOf(type.type());
        byPath.put(name, () -> places.ofClass(owner));
        type.slots()
                .forEach((field, slot) -> add(
                        Schema.fieldPath(Schema.formPath(name, type.form()), field),
                        owner,
                        slot.field().getName()));
        type.tables()
                .forEach((field, table) ->
                        add(Schema.tablePath(name, field), owner, table.field().getName()));
        type.interfaces()
                .values()
                .forEach(remote -> addMethods(name, Schema.Role.METHOD, owner, RemoteType.of(remote, type.type())));
        addMethods(name, Schema.Role.STEP, owner, type.steps());
        // Signatures do not tell steps from methods.
        addMethods(name, Schema.Role.METHOD, owner, type.steps());
    }

    private void addMethods(String name, Schema.Role role, String owner, @Nullable RemoteType methods) {
        if (methods != null) {
            methods.methods()
                    .forEach((saved, method) -> add(Schema.methodPath(name, role, saved), owner, method.javaName()));
        }
    }

    private void add(String path, String owner, String member) {
        byPath.put(path, () -> places.ofMember(owner, member));
    }
}
