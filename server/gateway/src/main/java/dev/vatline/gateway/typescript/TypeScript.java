package dev.vatline.gateway.typescript;

import dev.vatline.api.Remote;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.values.ConvertedShape;
import dev.vatline.values.EnumShape;
import dev.vatline.values.ItemsShape;
import dev.vatline.values.MapShape;
import dev.vatline.values.RecordShape;
import dev.vatline.values.RemoteMethod;
import dev.vatline.values.RemoteType;
import dev.vatline.values.Scalar;
import dev.vatline.values.SealedShape;
import dev.vatline.values.Shape;
import dev.vatline.values.Shapes;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Writes one module of declarations, by walking the same shapes that values are read with. */
public final class TypeScript {
    private static final int MOST_TYPES = 5000;
    private static final int LONGEST_NAME = 80;

    private static final String PRELUDE = """
            // Written by `vatline typescript`. Run that again when the program changes.
            import type { RpcCompatible, RpcPromise, RpcTarget } from "capnweb";

            /** The main object of a session. */
            export interface Vats extends Disposable {
              lookup<T extends RpcTarget & RpcCompatible<T>>(name: string): RpcPromise<T>;
              saved(): Promise<void>;
              promise<T>(result: T): T;
              trace(traceparent: string | null): Promise<void>;
            }

            /** What a call rejects with. */
            export interface Failure extends Error, FailureValue {}

            /** A failure inside a value. */
            export interface FailureValue {
              type: string;
              message: string;
              certainty: "NOT_RUN" | "THREW" | "UNKNOWN";
              origin: string;
            }

            export interface Resolver<T> extends RpcTarget {
              resolve(value: T): void;
              reject(error: Error): void;
            }

            /** Your own objects may answer at once. */
            export type MaybePromise<T> = T | Promise<T>;
            """;

    private static final Set<String> TAKEN_NAMES = words("""
            RpcCompatible RpcPromise RpcTarget Vats Failure FailureValue Resolver MaybePromise
            Array Date Disposable Error Promise Record Uint8Array""");

    /** Those that Java allows as names. */
    private static final Set<String> RESERVED_WORDS =
            words("arguments await debugger delete eval export function in let typeof var with yield");

    private final Map<Shape, String> names = new HashMap<>();
    private final Set<String> usedNames = new HashSet<>(TAKEN_NAMES);
    private final Deque<Shape> undeclared = new ArrayDeque<>();

    private TypeScript() {}

    /** Declares the remote interfaces of these classes, and every type that their methods lead to. */
    public static String declare(Collection<Class<?>> classes) {
        TypeScript module = new TypeScript();
        for (Class<?> type : classes) {
            for (Class<?> remote : RemoteType.implementedBy(type)) {
                Map<Type, Shape> arguments = new HashMap<>(Shapes.inherited(type, Map.of()));
                arguments.keySet().retainAll(List.of(remote.getTypeParameters()));
                var _ = module.type(new Shape.RemoteOf(remote, arguments));
            }
        }
        Map<String, String> declarations = new TreeMap<>();
        for (Shape shape = module.undeclared.poll(); shape != null; shape = module.undeclared.poll()) {
            String name = module.name(shape);
            declarations.put(name, module.declaration(name, shape));
        }
        return PRELUDE + declarations.values().stream().map(text -> "\n" + text).collect(Collectors.joining());
    }

    private String declaration(String name, Shape shape) {
        return switch (shape) {
            case Shape.RemoteOf remote ->
                block(
                        name + " extends RpcTarget",
                        remote.methods().methods().values().stream()
                                .map(this::method)
                                .toList());
            case RecordShape record -> block(name, components(record));
            case SealedShape sealed ->
                alias(
                        name,
                        sealed.cases().entrySet().stream()
                                .map(kind -> sealedCase(kind.getKey(), kind.getValue()))
                                .toList());
            case EnumShape constants ->
                alias(
                        name,
                        constants.constants().stream().map(TypeScript::quote).toList());
            default -> throw new AssertionError(shape);
        };
    }

    private String method(RemoteMethod method) {
        List<String> parameters = new ArrayList<>();
        boolean mayBeLeftOut = true;
        for (int i = method.parameters().size() - 1; i >= 0; i--) {
            Shape shape = method.parameters().get(i);
            String name = method.parameterNames().get(i);
            mayBeLeftOut &= shape instanceof Shape.OptionalOf;
            parameters.addFirst(name
                    + (RESERVED_WORDS.contains(name) ? "_" : "")
                    + (mayBeLeftOut ? "?: " : ": ")
                    + type(shape)
                    + (shape == Scalar.INSTANT ? " | Date" : ""));
        }
        Shape result = method.resultShape();
        boolean isEmpty = result instanceof Shape.PromiseOf(Shape value) && value == Scalar.VOID;
        return key(method.name()) + "(" + String.join(", ", parameters) + "): "
                + (result == null ? "void" : "MaybePromise<" + (isEmpty ? "void" : type(result)) + ">");
    }

    private List<String> components(RecordShape record) {
        List<String> lines = new ArrayList<>();
        for (int i = 0; i < record.components().size(); i++) {
            Shape shape = record.components().get(i);
            lines.add(key(record.record().names().get(i))
                    + (shape instanceof Shape.OptionalOf ? "?: " : ": ")
                    + type(shape));
        }
        return lines;
    }

    private String sealedCase(String tag, Shape shape) {
        return shape instanceof EnumShape ? type(shape) : "({ \"@type\": " + quote(tag) + " } & " + type(shape) + ")";
    }

    /** The type as it comes back. All of that can be sent again. */
    private String type(Shape shape) {
        return switch (shape) {
            case Scalar scalar -> scalar(scalar);
            case Shape.Primitive primitive -> scalar(primitive.scalar());
            case Shape.OptionalOf(Shape content) -> type(content) + " | null";
            case Shape.PromiseOf(Shape value) -> type(value);
            case Shape.ResolverOf(Shape value) -> "Resolver<" + type(value) + ">";
            case ConvertedShape converted -> type(converted.saved());
            case ItemsShape items -> "Array<" + type(items.item()) + ">";
            case MapShape map when map.key() == Scalar.STRING -> "{ [key: string]: " + type(map.value()) + " }";
            case MapShape map when map.key() == Scalar.ANY -> "unknown";
            // An empty map is written as one whose keys are strings.
            case MapShape map -> "Array<[" + type(map.key()) + ", " + type(map.value()) + "]> | Record<string, never>";
            case Shape.RemoteOf remote when remote.type() == Remote.class -> "RpcTarget";
            case EnumShape constants
            when constants.tag() != null ->
                "{ \"@type\": " + quote(constants.tag()) + "; \"@constant\": " + name(shape) + " }";
            case Shape.RemoteOf _, RecordShape _, SealedShape _, EnumShape _ -> name(shape);
        };
    }

    private static String scalar(Scalar scalar) {
        return switch (scalar) {
            case BOOLEAN -> "boolean";
            case BYTE, SHORT, INT, FLOAT, DOUBLE -> "number";
            case LONG, BIG_INTEGER -> "number | bigint";
            case BIG_DECIMAL -> "number | string";
            case BYTES -> "Uint8Array";
            case FAILURE -> "FailureValue";
            case VOID -> "null";
            case ANY -> "unknown";
            default -> "string";
        };
    }

    /** Each use of a generic type has a declaration of its own. Types that would share a name are numbered. */
    private String name(Shape shape) {
        String name = names.get(shape);
        if (name != null) {
            return name;
        }
        if (names.size() == MOST_TYPES) {
            throw new IllegalArgumentException("the program's interfaces lead to more than " + MOST_TYPES + " types");
        }
        String wanted = shape.describe();
        if (shape instanceof Shape.RemoteOf generic && !generic.bindings().isEmpty()) {
            Class<?> type = generic.type();
            Map<Type, Shape> bindings = generic.bindings();
            wanted += Arrays.stream(type.getTypeParameters())
                    .map(variable -> Objects.requireNonNullElse(bindings.get(variable), Scalar.ANY)
                            .describe())
                    .collect(Collectors.joining("And", "Of", ""));
        }
        wanted = wanted.replaceAll("[^\\p{L}\\p{N}_$]", "");
        wanted = wanted.substring(0, Math.min(wanted.length(), LONGEST_NAME));
        name = wanted;
        for (int number = 2; !usedNames.add(name); number++) {
            name = wanted + number;
        }
        names.put(shape, name);
        undeclared.add(shape);
        return name;
    }

    private static String block(String heading, List<String> members) {
        return members.stream()
                .map(member -> "  " + member + ";\n")
                .collect(Collectors.joining("", "export interface " + heading + " {\n", "}\n"));
    }

    private static String alias(String name, List<String> choices) {
        return "export type " + name + " = " + (choices.isEmpty() ? "never" : String.join(" | ", choices)) + ";\n";
    }

    private static String key(String name) {
        return name.matches("[A-Za-z_$][\\w$]*") && !name.equals("new") ? name : quote(name);
    }

    private static String quote(String text) {
        return JsonValues.write(text);
    }

    private static Set<String> words(String text) {
        return Set.of(text.split("\\s+", -1));
    }
}
