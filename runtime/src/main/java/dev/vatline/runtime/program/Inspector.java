package dev.vatline.runtime.program;

import java.lang.classfile.*;
import java.lang.classfile.attribute.*;
import java.lang.classfile.constantpool.*;
import java.lang.classfile.instruction.*;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandleInfo;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a program's bytecode against the {@link AllowList}. Each problem names its class and line. */
final class Inspector {
    /** From Java 9, the JVM lets only a constructor or an initializer assign a final field. */
    private static final int OLDEST_CLASS_VERSION = ClassFile.JAVA_9_VERSION;

    /** What compilers use for lambdas, string concatenation, records and pattern switches. */
    private static final Set<String> BOOTSTRAPS = AllowList.words("java/lang/", """
            invoke/LambdaMetafactory.metafactory invoke/LambdaMetafactory.altMetafactory
            invoke/StringConcatFactory.makeConcatWithConstants invoke/StringConcatFactory.makeConcat
            runtime/ObjectMethods.bootstrap runtime/SwitchBootstraps.typeSwitch runtime/SwitchBootstraps.enumSwitch
            invoke/ConstantBootstraps.invoke invoke/ConstantBootstraps.primitiveClass
            """);

    /** What a pattern switch's constants are made with. */
    private static final Set<String> SWITCH_LABELS =
            AllowList.words("java/lang/", "Enum$EnumDesc.of constant/ClassDesc.of");

    private final Map<String, ClassModel> classes;
    private final Set<String> problems = new LinkedHashSet<>();

    /** Where each static field is first used, by its class's internal name, a dot and its own name. */
    private final Map<String, String> staticPlaces = new HashMap<>();

    private ClassModel current;
    private int line;

    Inspector(NavigableMap<String, ClassModel> classes) {
        this.classes = classes;
        this.current = classes.firstEntry().getValue();
    }

    /** Throws {@link ProgramRefused} if anything is not allowed. */
    void inspect() {
        for (ClassModel model : classes.values()) {
            current = model;
            inspectClass();
        }
        for (ClassModel model : classes.values()) {
            for (FieldModel field : model.fields()) {
                if (field.flags().has(AccessFlag.STATIC) && !field.flags().has(AccessFlag.FINAL)) {
                    problems.add(placeOfStatic(
                                    model.thisClass().asInternalName(),
                                    field.fieldName().stringValue())
                            + " is not final: vats cannot share mutable state");
                }
            }
        }
        ProgramRefused.throwIfAny(problems);
    }

    /** A static field's place and name, to start a sentence. */
    String placeOfStatic(String owner, String field) {
        return staticPlaces.getOrDefault(owner + "." + field, dotted(owner)) + ": the static field " + field;
    }

    private void inspectClass() {
        line = current.methods().stream()
                .mapToInt(Inspector::firstLine)
                .filter(first -> first > 0)
                .min()
                .orElse(0);
        if (current.majorVersion() < OLDEST_CLASS_VERSION) {
            refuse("it was compiled for Java 8 or earlier: compile it for a later release");
        }
        String parent = current.superclass().map(ClassEntry::asInternalName).orElse("");
        if (!classes.containsKey(parent) && !AllowList.allowsSuperclass(parent)) {
            refuse("extending " + dotted(parent) + " is not allowed");
        }
        current.interfaces().forEach(type -> checkType(type.asSymbol()));
        current.methods().forEach(this::inspectMethod);
    }

    private void inspectMethod(MethodModel method) {
        line = firstLine(method);
        String name = method.methodName().stringValue();
        if (method.flags().has(AccessFlag.NATIVE)) {
            refuse("the native method " + name + " is not allowed");
        }
        if (method.flags().has(AccessFlag.SYNCHRONIZED)) {
            refuseLock();
        }
        if (name.equals("finalize") && method.methodType().equalsString("()V")) {
            refuse("a finalizer is not allowed: it would run outside any turn");
        }
        // A call to an abstract method could land on an inherited one of the JDK's.
        if (method.flags().has(AccessFlag.ABSTRACT)
                && method.methodTypeSymbol().parameterCount() == 0
                && AllowList.objection(name) != null) {
            refuse("an abstract method cannot be named " + name);
        }
        method.findAttribute(Attributes.code()).ifPresent(code -> code.forEach(element -> inspectCode(code, element)));
    }

    private void inspectCode(CodeAttribute code, CodeElement element) {
        switch (element) {
            case LineNumber number -> line = number.line();
            case InvokeInstruction call -> checkMember(call.method());
            case FieldInstruction access -> {
                checkMember(access.field());
                String field =
                        access.owner().asInternalName() + "." + access.name().stringValue();
                if (access.opcode() == Opcode.PUTSTATIC || access.opcode() == Opcode.GETSTATIC) {
                    staticPlaces.putIfAbsent(field, place());
                }
            }
            case InvokeDynamicInstruction call -> checkBootstrap(call.invokedynamic());
            case ConstantInstruction.LoadConstantInstruction constant -> checkConstant(constant.constantEntry());
            case MonitorInstruction _ -> refuseLock();
            case ExceptionCatch handler -> {
                if (code.labelToBci(handler.handler()) < code.labelToBci(handler.tryStart())) {
                    refuse("an exception handler comes before the code that it guards, which could loop unmetered");
                }
            }
            default -> {}
        }
    }

    private void checkConstant(LoadableConstantEntry constant) {
        switch (constant) {
            case ClassEntry type -> checkType(type.asSymbol());
            case ConstantDynamicEntry dynamic -> checkBootstrap(dynamic);
            case MethodHandleEntry handle -> {
                MemberRefEntry member = handle.reference();
                if (!SWITCH_LABELS.contains(fullName(member))) {
                    checkMember(member);
                }
                boolean assigns = handle.kind() == MethodHandleInfo.REF_putField
                        || handle.kind() == MethodHandleInfo.REF_putStatic;
                if (assigns || handle.kind() == MethodHandleInfo.REF_getStatic) {
                    refuse("a handle to the field " + dotted(fullName(member)) + " is not allowed");
                }
            }
            default -> {}
        }
    }

    private void checkBootstrap(DynamicConstantPoolEntry dynamic) {
        String bootstrap = fullName(dynamic.bootstrap().bootstrapMethod().reference());
        List<LoadableConstantEntry> arguments = dynamic.bootstrap().arguments();
        boolean invokesOther = bootstrap.endsWith("ConstantBootstraps.invoke")
                && !(!arguments.isEmpty()
                        && arguments.getFirst() instanceof MethodHandleEntry handle
                        && SWITCH_LABELS.contains(fullName(handle.reference())));
        if (!BOOTSTRAPS.contains(bootstrap) || invokesOther) {
            refuse("dynamic linking through " + dotted(bootstrap) + " is not allowed");
            return;
        }
        arguments.forEach(this::checkConstant);
    }

    private void checkMember(MemberRefEntry member) {
        String name = member.name().stringValue();
        ClassDesc type = member.owner().asSymbol();
        String owner = type.isArray() ? "java/lang/Object" : member.owner().asInternalName();
        String objection;
        if (classes.containsKey(owner)) {
            // Whatever it inherits from outside is of an allowed class, so only the member's name can be at fault.
            objection = declares(owner, member) ? null : AllowList.objection(name);
        } else {
            objection = AllowList.objection(owner, name);
            if (objection == null && !(member instanceof FieldRefEntry)) {
                objection = objectionToSignature(
                        MethodTypeDesc.ofDescriptor(member.type().stringValue()));
            }
        }
        if (AllowList.isUnmeteredOverload(fullName(member) + member.type().stringValue())) {
            objection = "this form of it cannot be metered, so use another";
        }
        if (objection != null) {
            String used = name.equals("<init>") ? "new " + dotted(owner) : dotted(owner) + "." + name;
            refuse(used + " is not allowed: " + objection);
        }
    }

    private @Nullable String objectionToSignature(MethodTypeDesc signature) {
        return Stream.concat(signature.parameterList().stream(), Stream.of(signature.returnType()))
                .filter(type -> !allows(type))
                .map(type -> "it uses " + type.displayName() + ", which is not on the list of what programs may use")
                .findFirst()
                .orElse(null);
    }

    private boolean declares(String owner, MemberRefEntry member) {
        return member instanceof FieldRefEntry
                || Objects.requireNonNull(classes.get(owner)).methods().stream()
                        .anyMatch(method ->
                                method.methodName().equalsString(member.name().stringValue())
                                        && method.methodType()
                                                .equalsString(member.type().stringValue()));
    }

    private void checkType(ClassDesc type) {
        if (!allows(type)) {
            refuse(type.packageName() + "." + type.displayName() + " is not on the list of what programs may use");
        }
    }

    private boolean allows(ClassDesc type) {
        if (type.isArray()) {
            return allows(type.componentType());
        }
        if (type.isPrimitive()) {
            return true;
        }
        String name =
                type.descriptorString().substring(1, type.descriptorString().length() - 1);
        return classes.containsKey(name) || AllowList.allowsClass(name);
    }

    private void refuseLock() {
        refuse("synchronized is not allowed: a turn has no threads, and a lock could stall other vats");
    }

    private void refuse(String problem) {
        problems.add(place() + ": " + problem);
    }

    private String place() {
        String name = dotted(current.thisClass().asInternalName());
        String file = current.findAttribute(Attributes.sourceFile())
                .map(source -> source.sourceFile().stringValue() + ":")
                .orElse("line ");
        return line == 0 ? name : name + " (" + file + line + ")";
    }

    private static int firstLine(MethodModel method) {
        return method.code()
                .flatMap(code -> code.findAttribute(Attributes.lineNumberTable()))
                .flatMap(table -> table.lineNumbers().stream().findFirst())
                .map(LineNumberInfo::lineNumber)
                .orElse(0);
    }

    private static String fullName(MemberRefEntry member) {
        return member.owner().asInternalName() + "." + member.name().stringValue();
    }

    private static String dotted(String internalName) {
        return internalName.replace('/', '.');
    }
}
