package dev.vatline.simulator.formats;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Describes the types that are encoded by reflection: a root, and all of the project's that it mentions. */
final class DeclaredForms {
    private final Set<Class<?>> seen = new HashSet<>();
    private final Set<String> forms = new TreeSet<>();

    private DeclaredForms() {}

    static List<String> of(Class<?> root) {
        DeclaredForms walk = new DeclaredForms();
        walk.visit(root);
        return List.copyOf(walk.forms);
    }

    /** As for a class that had these fields. */
    static List<String> of(String name, Stream<Field> fields) {
        DeclaredForms walk = new DeclaredForms();
        walk.forms.add(name + walk.partsOf(fields).toList());
        return List.copyOf(walk.forms);
    }

    private String visit(Type type) {
        if (type instanceof ParameterizedType generic) {
            return visit(generic.getRawType()) + visit(generic.getActualTypeArguments());
        }
        if (!(type instanceof Class<?> plain)) {
            return type.getTypeName();
        }
        if (plain.getName().startsWith("dev.vatline.")
                && !plain.getName().startsWith("dev.vatline.api.")
                && seen.add(plain)) {
            forms.add(plain.getSimpleName() + partsOf(plain).toList());
        }
        return plain.getSimpleName();
    }

    private List<String> visit(Type[] types) {
        return Stream.of(types).map(this::visit).toList();
    }

    private Stream<String> partsOf(Class<?> type) {
        if (type.isEnum()) {
            return Stream.of(type.getEnumConstants()).map(String::valueOf);
        } else if (type.isRecord()) {
            return Stream.of(type.getRecordComponents())
                    .map(part -> visit(part.getGenericType()) + " " + part.getName());
        } else if (type.isSealed()) {
            return visit(type.getPermittedSubclasses()).stream().sorted();
        } else if (type.isInterface()) {
            return Stream.of(type.getMethods())
                    .map(method -> method.getName()
                            + visit(method.getGenericParameterTypes())
                            + visit(method.getGenericReturnType()))
                    .sorted();
        }
        return partsOf(Stream.of(type.getDeclaredFields()));
    }

    private Stream<String> partsOf(Stream<Field> fields) {
        return fields.filter(field -> !Modifier.isStatic(field.getModifiers()))
                .map(field -> visit(field.getGenericType()) + " " + field.getName())
                .sorted();
    }
}
