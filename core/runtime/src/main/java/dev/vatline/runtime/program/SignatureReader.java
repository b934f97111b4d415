package dev.vatline.runtime.program;

import dev.vatline.runtime.bytecode.StackEffect;
import dev.vatline.runtime.program.Signature.Parameter;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.values.RemoteMethod;
import dev.vatline.values.RemoteType;
import dev.vatline.values.ValueException;
import java.lang.classfile.Attributes;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.LocalVariableInfo;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Reads one version's {@link Signatures} from its class files. */
final class SignatureReader {
    private final CodeReach code;
    private final Map<String, List<Signature>> byMethod = new TreeMap<>();

    private SignatureReader(CodeReach code) {
        this.code = code;
    }

    static Signatures read(CodeReach code, Collection<ObjectType> types) {
        SignatureReader reader = new SignatureReader(code);
        types.forEach(reader::addClass);
        reader.byMethod.replaceAll(
                (_, signatures) -> signatures.stream().distinct().toList());
        return new Signatures(reader.byMethod, Set.of());
    }

    private void addClass(ObjectType type) {
        Stream.concat(
                        type.interfaces().values().stream().map(remote -> RemoteType.of(remote, type.type())),
                        Stream.ofNullable(type.steps()))
                .forEach(methods -> methods.methods().forEach((name, method) -> add(type, name, method)));
        if (!type.interfaces().isEmpty()) {
            Arrays.stream(type.type().getDeclaredConstructors())
                    .sorted(Comparator.comparing(Constructor::toString))
                    .forEach(constructor -> addConstructor(type, constructor));
        }
    }

    private void addConstructor(ObjectType type, Constructor<?> constructor) {
        try {
            add(type, "new", RemoteMethod.of(constructor));
        } catch (ValueException _) {
            // No blueprint can hold its arguments.
        }
    }

    private void add(ObjectType type, String name, RemoteMethod method) {
        CodeReach.Method declared = CodeReach.Method.of(method.executable());
        Optional<CodeReach.Method> body = bodyOf(type, declared.name(), declared.descriptor());
        List<Parameter> parameters = new ArrayList<>();
        for (int i = 0; i < method.parameters().size(); i++) {
            Set<String> names = new TreeSet<>();
            nameOf(declared, i).ifPresent(names::add);
            nameOf(body.orElse(declared), i).ifPresent(names::add);
            parameters.add(
                    new Parameter(SchemaBuilder.savedType(method.parameters().get(i)), names));
        }
        boolean needsCode = new Signature(parameters, "", true).hasLookalikes();
        String fingerprint = body.filter(_ -> needsCode)
                .map(found -> code.fingerprintOfMethod(found, type.type()))
                .orElse("");
        byMethod.computeIfAbsent(Schema.fieldPath(type.savedName(), name), _ -> new ArrayList<>())
                .add(new Signature(parameters, fingerprint, true));
    }

    /** The method that does the work. For a generic interface, that is the one that the compiler's bridge calls. */
    private Optional<CodeReach.Method> bodyOf(ObjectType type, String name, String descriptor) {
        List<String> owners = code.ancestry(SourceLines.nameOf(type.type()));
        return code.resolve(owners, name, descriptor)
                .flatMap(found -> isBridge(found)
                        ? code.instructions(found).stream()
                                .flatMap(each -> each instanceof InvokeInstruction call
                                                && call.name().equalsString(name)
                                        ? code
                                                .resolve(
                                                        code.ancestry(
                                                                call.owner().asInternalName()),
                                                        name,
                                                        call.type().stringValue())
                                                .stream()
                                        : Stream.empty())
                                .findFirst()
                        : Optional.of(found));
    }

    private boolean isBridge(CodeReach.Method method) {
        return code.modelOf(method).orElseThrow().flags().has(AccessFlag.BRIDGE);
    }

    private Optional<String> nameOf(CodeReach.Method method, int position) {
        return code.modelOf(method)
                .flatMap(model -> model.findAttribute(Attributes.methodParameters())
                        .flatMap(all -> all.parameters().get(position).name())
                        .or(() -> variableName(model, position)))
                .map(Utf8Entry::stringValue);
    }

    /** Maven, Gradle and Kotlin's compiler keep local variables' names unless they are told not to. */
    private static Optional<Utf8Entry> variableName(MethodModel method, int position) {
        int slot = 1
                + StackEffect.slotsOf(method.methodTypeSymbol().parameterList().subList(0, position));
        return method.code().flatMap(body -> body.findAttribute(Attributes.localVariableTable())).stream()
                .flatMap(table -> table.localVariables().stream())
                .filter(variable -> variable.slot() == slot && variable.startPc() == 0)
                .map(LocalVariableInfo::name)
                .findFirst();
    }
}
