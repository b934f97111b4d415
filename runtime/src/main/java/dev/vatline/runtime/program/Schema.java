package dev.vatline.runtime.program;

import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.values.EnumShape;
import dev.vatline.values.ItemsShape;
import dev.vatline.values.MapShape;
import dev.vatline.values.RecordShape;
import dev.vatline.values.RemoteType;
import dev.vatline.values.Scalar;
import dev.vatline.values.SealedShape;
import dev.vatline.values.Shape;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Everything that a program can leave in saved state and in messages: its classes, their fields, tables, methods and
 * steps, and the parts of every type in those.
 *
 * @param parts by paths such as {@code Ledger.holds[].cents}, which are made of saved names
 */
public record Schema(NavigableMap<String, Part> parts) {
    /** What a part is to its parent. */
    public enum Role {
        CLASS,
        INTERFACE,
        METHOD,
        STEP,
        ARGUMENT,
        /** A field of an object, or a component of a record. */
        FIELD,
        /** A field that the newest version lacks, and that saved state may still have. */
        FORMER_FIELD,
        TABLE,
        /** A table's key, or a component of it. */
        KEY,
        /** An enum's constant, or a sealed interface's record. */
        CASE,
        /** What a collection, a promise or a table holds. */
        CONTENT
    }

    /** One part. Its type ends in a question mark if it is declared {@code Optional}. */
    public record Part(Role role, String parent, String type) {}

    private static final int MAX_PARTS = 30_000;

    public static Schema of(Collection<ObjectType> types) {
        Schema schema = new Schema(new TreeMap<>());
        types.forEach(schema::addClass);
        return schema;
    }

    static String fieldPath(String type, String field) {
        return type + "." + field;
    }

    static String tablePath(String type, String field) {
        return fieldPath(type, field) + "{}";
    }

    static String methodPath(String type, Role role, String method) {
        return type + (role == Role.STEP ? "::" : ".") + method + "()";
    }

    private void addClass(ObjectType type) {
        String name = type.savedName();
        List<Class<?>> outermost = RemoteType.implementedBy(type.type());
        add(
                name,
                Role.CLASS,
                "",
                outermost.size() == 1 ? "a class with one remote interface" : "a class with none or several");
        type.slots()
                .forEach((field, slot) -> addShape(fieldPath(name, field), Role.FIELD, name, slot.shape(), List.of()));
        type.tables().forEach((field, table) -> {
            String path = tablePath(name, field);
            add(path, Role.TABLE, name, "table");
            addShape(path + ".key", Role.KEY, path, table.keys().shape(), List.of());
            addShape(path + ".value", Role.CONTENT, path, table.values(), List.of());
        });
        type.interfaces().forEach((label, remote) -> {
            if (!outermost.equals(List.of(remote))) {
                add(name + " as " + label, Role.INTERFACE, name, "interface");
            }
            addMethods(Role.METHOD, name, RemoteType.of(remote));
        });
        if (type.steps() != null) {
            addMethods(Role.STEP, name, type.steps());
        }
    }

    private void addMethods(Role role, String parent, RemoteType methods) {
        methods.methods().forEach((name, method) -> {
            String path = methodPath(parent, role, name);
            add(path, role, parent, "method");
            for (int i = 0; i < method.parameters().size(); i++) {
                addShape(
                        path + " argument " + (i + 1),
                        Role.ARGUMENT,
                        path,
                        method.parameters().get(i),
                        List.of());
            }
        });
    }

    /** {@code enclosing} has the records on the way here, so that a recursive type ends. */
    private void addShape(String path, Role role, String parent, Shape declared, List<Class<?>> enclosing) {
        Shape shape = declared instanceof Shape.OptionalOf(Shape content) ? content : declared;
        add(path, role, parent, typeOf(shape) + (declared instanceof Shape.OptionalOf ? "?" : ""));
        switch (shape) {
            case Scalar _, Shape.Primitive _, Shape.RemoteOf _, Shape.ResolverOf _, Shape.OptionalOf _ -> {}
            case Shape.PromiseOf(Shape value) -> addShape(path + ".get()", Role.CONTENT, path, value, enclosing);
            case ItemsShape items -> addShape(path + "[]", Role.CONTENT, path, items.item(), enclosing);
            case MapShape map -> {
                addShape(path + ".key", Role.CONTENT, path, map.key(), enclosing);
                addShape(path + ".value", Role.CONTENT, path, map.value(), enclosing);
            }
            case EnumShape constants ->
                constants.constants().forEach(constant -> add(path + "=" + constant, Role.CASE, path, "constant"));
            case SealedShape sealed -> {
                if (!enclosing.contains(sealed.type())) {
                    List<Class<?>> inner = within(enclosing, sealed.type());
                    sealed.cases().forEach((name, kind) -> addShape(path + "=" + name, Role.CASE, path, kind, inner));
                }
            }
            case RecordShape record -> {
                for (int i = 0; i < record.components().size() && !enclosing.contains(record.type()); i++) {
                    // A key is stored by position, and any other record by name.
                    String component = record.record().names().get(i);
                    addShape(
                            path + "." + (role == Role.KEY ? (i + 1) + ":" : "") + component,
                            role == Role.KEY ? Role.KEY : Role.FIELD,
                            path,
                            record.components().get(i),
                            within(enclosing, record.type()));
                }
            }
        }
    }

    private static List<Class<?>> within(List<Class<?>> enclosing, Class<?> type) {
        return Stream.concat(enclosing.stream(), Stream.of(type)).toList();
    }

    private static String typeOf(Shape shape) {
        return switch (shape) {
            case Scalar _, Shape.Primitive _, Shape.OptionalOf _ -> shape.describe();
            case Shape.RemoteOf _ -> "reference";
            case Shape.PromiseOf _ -> "promise";
            case Shape.ResolverOf _ -> "resolver";
            case ItemsShape items ->
                SortedSet.class.isAssignableFrom(items.type())
                        ? "sorted set"
                        : Set.class.isAssignableFrom(items.type()) ? "set" : "list";
            case MapShape map -> map.sorted() ? "sorted map" : "map";
            case EnumShape _ -> "enum";
            case RecordShape _ -> "record";
            case SealedShape _ -> "sealed interface";
        };
    }

    private void add(String path, Role role, String parent, String type) {
        parts.put(path, new Part(role, parent, type));
        if (parts.size() > MAX_PARTS) {
            throw new ProgramRefused("the program's saved types have more than " + MAX_PARTS + " parts in all");
        }
    }
}
