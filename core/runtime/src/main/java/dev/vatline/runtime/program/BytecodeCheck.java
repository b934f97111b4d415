package dev.vatline.runtime.program;

import java.lang.classfile.*;
import java.lang.classfile.attribute.*;
import java.lang.classfile.constantpool.*;
import java.lang.classfile.instruction.*;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandleInfo;
import java.lang.reflect.AccessFlag;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Checks a program's bytecode against the {@link AllowList}. Each problem names its class and line. */
final class BytecodeCheck {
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
    private final Rewriter jar;
    private final Set<String> problems = new LinkedHashSet<>();

    private final SourceLines places;
    private Supplier<String> place = () -> "";

    BytecodeCheck(Map<String, ClassModel> classes, Rewriter jar, SourceLines places) {
        this.jar = jar;
        this.classes = classes;
        this.places = places;
    }

    /** Throws {@link ProgramRefused} if anything is not allowed. */
    void inspect() {
        classes.forEach(this::inspectClass);
        ProgramRefused.throwIfAny(problems);
    }

    private void inspectClass(String name, ClassModel type) {
        place = () -> places.ofClass(name);
        if (type.majorVersion() < OLDEST_CLASS_VERSION) {
            refuse("it was compiled for Java 8 or earlier: compile it for a later release, or pack it as a library");
        }
        String parent = type.superclass().map(ClassEntry::asInternalName).orElse("");
        if (!isInJar(parent) && !AllowList.allowsSuperclass(parent)) {
            refuse("extending " + dotted(parent) + " is not allowed");
        }
        type.interfaces().forEach(implemented -> checkImplementing(implemented.asInternalName()));
        for (FieldModel field : type.fields()) {
            String fieldName = field.fieldName().stringValue();
            if (field.flags().has(AccessFlag.STATIC) && !field.flags().has(AccessFlag.FINAL)) {
                place = () -> places.ofMember(name, fieldName);
                refuse("the static field " + fieldName + " is not final: vats cannot share mutable state");
            }
        }
        type.methods().forEach(method -> inspectMethod(type, method));
    }

    private void inspectMethod(ClassModel type, MethodModel method) {
        String name = method.methodName().stringValue();
        place = () -> Site.all(type, method)
                .findFirst()
                .map(Site::toString)
                .orElseGet(() -> places.ofMember(type.thisClass().asInternalName(), name));
        if (method.flags().has(AccessFlag.NATIVE)) {
            refuse("the native method " + name + " is not allowed");
        }
        if (method.flags().has(AccessFlag.SYNCHRONIZED)) {
            refuseLock();
        }
        if (Confinement.isFinalizer(method)) {
            refuse("a finalizer is not allowed: it would run outside any turn");
        }
        // A call to an abstract method could land on an inherited one of the JDK's.
        if (method.flags().has(AccessFlag.ABSTRACT)
                && method.methodTypeSymbol().parameterCount() == 0
                && AllowList.objection(name) != null) {
            refuse("an abstract method cannot be named " + name);
        }
        method.findAttribute(Attributes.code())
                .ifPresent(code -> Site.all(type, method).forEach(site -> inspectCode(code, site)));
    }

    private void inspectCode(CodeAttribute code, Site site) {
        place = site::toString;
        switch (site.element()) {
            case InvokeInstruction call -> checkMember(call.method());
            case FieldInstruction access -> checkMember(access.field());
            case InvokeDynamicInstruction call -> {
                checkBootstrap(call.invokedynamic());
                if (call.bootstrapMethod().owner().equals(MethodReferences.FACTORY)) {
                    checkImplementing(AllowList.internalName(call.typeSymbol().returnType()));
                }
            }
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
        if (isInJar(owner)) {
            // What it inherits from outside is of an allowed class or is refused when it runs, so only the name counts.
            objection = jar.ownerOutside(member) == null ? null : AllowList.objection(name);
        } else {
            objection = AllowList.objection(owner, name);
            if (objection == null && !(member instanceof FieldRefEntry)) {
                objection = AllowList.objection(
                        MethodTypeDesc.ofDescriptor(member.type().stringValue()), this::isInJar);
            }
        }
        if (AllowList.isUnmeteredOverload(fullName(member) + member.type().stringValue())) {
            objection = "this form of it cannot be metered, so use another";
        }
        if (AllowList.readsByAddress(fullName(member) + member.type().stringValue())) {
            objection = "it could open a file or a socket, so give it a stream or a reader";
        }
        if (objection != null) {
            refuse(AllowList.show(owner, name) + " is not allowed: " + objection);
        }
    }

    private boolean isInJar(String name) {
        return classes.containsKey(name) || jar.libraries().has(name);
    }

    private void checkImplementing(String name) {
        if (!isInJar(name) && !AllowList.allowsImplementing(name)) {
            refuse("implementing " + dotted(name) + " is not allowed");
        }
    }

    private void checkType(ClassDesc type) {
        if (!AllowList.allowsType(type, this::isInJar)) {
            refuse(type.packageName() + "." + type.displayName() + " is not on the list of what programs may use");
        }
    }

    private void refuseLock() {
        refuse("synchronized is not allowed: a turn has no threads, and a lock could stall other vats");
    }

    private void refuse(String problem) {
        // One more than is shown, to know that there are more. Finding a place is slow.
        if (problems.size() <= ProgramRefused.PROBLEMS_SHOWN) {
            problems.add(place.get() + ": " + problem);
        }
    }

    private static String fullName(MemberRefEntry member) {
        return member.owner().asInternalName() + "." + member.name().stringValue();
    }

    private static String dotted(String internalName) {
        return internalName.replace('/', '.');
    }
}
