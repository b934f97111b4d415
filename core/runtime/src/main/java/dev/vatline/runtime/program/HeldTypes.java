package dev.vatline.runtime.program;

import dev.vatline.api.Remote;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.MalformedParameterizedTypeException;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The program's classes of which some declared types can hold objects, at any depth. */
final class HeldTypes {
    private final CodeReach code;
    private final ClassLoader loader;
    private final Set<Type> seen = new HashSet<>();
    private final Set<Class<?>> opened = new HashSet<>();
    private final SortedSet<String> names = new TreeSet<>();

    HeldTypes(CodeReach code, ClassLoader loader) {
        this.code = code;
        this.loader = loader;
    }

    SortedSet<String> names() {
        return names;
    }

    /** A declaration that names a missing class may hold anything. */
    void add(Supplier<Stream<Type>> declared) {
        try {
            declared.get().forEach(this::add);
        } catch (LinkageError | TypeNotPresentException | MalformedParameterizedTypeException _) {
            add(Object.class);
        }
    }

    private void add(Type type) {
        if (!seen.add(type)) {
            return;
        }
        switch (type) {
            case ParameterizedType generic -> {
                open((Class<?>) generic.getRawType());
                add(() -> Stream.concat(
                        Arrays.stream(generic.getActualTypeArguments()),
                        Stream.ofNullable(generic.getOwnerType()).filter(ParameterizedType.class::isInstance)));
            }
            case GenericArrayType array -> add(array.getGenericComponentType());
            case WildcardType wildcard -> add(() -> Arrays.stream(wildcard.getUpperBounds()));
            case TypeVariable<?> variable -> add(() -> Arrays.stream(variable.getBounds()));
            case Class<?> array when array.isArray() -> add(array.getComponentType());
            case Class<?> plain -> {
                open(plain);
                add(() -> Arrays.stream(plain.getTypeParameters()));
            }
            default -> add(Object.class);
        }
    }

    /** Its type arguments are the caller's to add. A reference holds nothing, and a durable object's fields count only when read. */
    private void open(Class<?> type) {
        if (type.isPrimitive() || (type.isInterface() && Remote.class.isAssignableFrom(type)) || !opened.add(type)) {
            return;
        }
        String name = SourceLines.nameOf(type);
        if (code.has(name)) {
            names.add(name);
        }
        if (!code.isDurable(name) && !type.isEnum()) {
            add(() -> insidesOf(type).filter(inside -> !isOwnVariable(inside, type)));
        }
        if (!Modifier.isFinal(type.getModifiers())) {
            code.subtypesOf(type, loader).stream()
                    .flatMap(subtype -> StartedWork.load(subtype, loader))
                    .forEach(this::add);
        }
    }

    /** The types of its fields, and the type arguments that it gives to its supertypes. The JDK's fields hold nothing else. */
    private static Stream<Type> insidesOf(Class<?> type) {
        Stream<Type> fields = Stream.<Class<?>>iterate(type, level -> !isOfThePlatform(level), Class::getSuperclass)
                .flatMap(level -> Arrays.stream(level.getDeclaredFields()))
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .map(field -> field.getGenericType());
        Stream<Type> arguments = Stream.concat(
                        Stream.ofNullable(type.getGenericSuperclass()), Arrays.stream(type.getGenericInterfaces()))
                .flatMap(parent -> parent instanceof ParameterizedType generic
                        ? Arrays.stream(generic.getActualTypeArguments())
                        : Stream.empty());
        return Stream.concat(fields, arguments);
    }

    private static boolean isOfThePlatform(Class<?> type) {
        return type.isInterface()
                || type.getName().startsWith("java.")
                || type.getPackageName().equals(Remote.class.getPackageName());
    }

    /** The type argument that such a variable stands for is added where the class is named. */
    private static boolean isOwnVariable(Type inside, Class<?> type) {
        return inside instanceof TypeVariable<?> variable
                && variable.getGenericDeclaration().equals(type);
    }
}
