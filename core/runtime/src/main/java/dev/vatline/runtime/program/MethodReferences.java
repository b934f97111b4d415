package dev.vatline.runtime.program;

import java.lang.classfile.*;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.constant.*;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandleInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns each reference to a JDK method, such as {@code text::append}, into the lambda that means the same. The JDK
 * could otherwise call it any number of times without running any code that {@link Metering} has seen.
 */
final class MethodReferences implements ClassTransform {
    static final ClassDesc FACTORY = ClassDesc.of("java.lang.invoke.LambdaMetafactory");

    /** Among the factory's arguments. */
    private static final int TARGET_INDEX = 1;

    private static final Pattern OUTSIDE = Pattern.compile("(javax?|jdk|sun|com\\.sun|org\\.(slf4j|w3c|xml))\\b");

    private record Bridge(String name, MethodTypeDesc type, DirectMethodHandleDesc target, int line) {}

    private final ClassModel model;
    private final List<Bridge> bridges = new ArrayList<>();

    private int line;

    private MethodReferences(ClassModel model) {
        this.model = model;
    }

    static ClassModel expand(ClassModel model, ClassFile files) {
        return files.parse(files.transformClass(model, new MethodReferences(model)));
    }

    /** The JDK's method that an instruction makes a reference to, if it does. */
    static @Nullable DirectMethodHandleDesc targetInJdk(InvokeDynamicInstruction site) {
        return targetOf(site, MethodReferences::isOutside);
    }

    /** {@link IdentityHiding} must see each use of a hash or a text, whoever's method it is. */
    private static boolean needsBridge(DirectMethodHandleDesc target) {
        return isOutside(target)
                || (target.refKind() != MethodHandleInfo.REF_invokeSpecial
                        && Set.of("hashCode", "toString").contains(target.methodName()));
    }

    private static boolean isOutside(DirectMethodHandleDesc target) {
        return OUTSIDE.matcher(target.owner().packageName()).lookingAt();
    }

    private static @Nullable DirectMethodHandleDesc targetOf(
            InvokeDynamicInstruction site, Predicate<DirectMethodHandleDesc> isWanted) {
        return site.bootstrapMethod().owner().equals(FACTORY)
                        && site.bootstrapArgs().get(TARGET_INDEX) instanceof DirectMethodHandleDesc target
                        && isWanted.test(target)
                ? target
                : null;
    }

    @Override
    public void accept(ClassBuilder out, ClassElement element) {
        if (element instanceof MethodModel method) {
            out.transformMethod(method, MethodTransform.transformingCode(this::redirect));
        } else {
            out.with(element);
        }
    }

    @Override
    public void atEnd(ClassBuilder out) {
        int flags = ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC;
        bridges.forEach(bridge -> out.withMethodBody(bridge.name(), bridge.type(), flags, code -> write(bridge, code)));
    }

    private void redirect(CodeBuilder out, CodeElement element) {
        if (element instanceof LineNumber number) {
            line = number.line();
        }
        DirectMethodHandleDesc target =
                element instanceof InvokeDynamicInstruction made ? targetOf(made, MethodReferences::needsBridge) : null;
        if (target == null || !(element instanceof InvokeDynamicInstruction site)) {
            out.with(element);
            return;
        }
        // What is captured must have exactly the type of its parameter, and a receiver can be of a subclass.
        MethodTypeDesc type = target.invocationType();
        for (int i = 0; i < site.typeSymbol().parameterCount(); i++) {
            type = type.changeParameterType(i, site.typeSymbol().parameterType(i));
        }
        Bridge bridge = new Bridge("reference-" + bridges.size(), type, target, line);
        bridges.add(bridge);
        ConstantDesc[] arguments = site.bootstrapArgs().toArray(ConstantDesc[]::new);
        arguments[TARGET_INDEX] = MethodHandleDesc.ofMethod(
                (model.flags().flagsMask() & ClassFile.ACC_INTERFACE) == 0
                        ? DirectMethodHandleDesc.Kind.STATIC
                        : DirectMethodHandleDesc.Kind.INTERFACE_STATIC,
                model.thisClass().asSymbol(),
                bridge.name(),
                type);
        out.invokedynamic(DynamicCallSiteDesc.of(
                site.bootstrapMethod(), site.name().stringValue(), site.typeSymbol(), arguments));
    }

    private static void write(Bridge bridge, CodeBuilder out) {
        DirectMethodHandleDesc target = bridge.target();
        out.lineNumber(bridge.line());
        if (target.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
            out.new_(target.owner()).dup();
        }
        for (int i = 0; i < bridge.type().parameterCount(); i++) {
            out.loadLocal(TypeKind.from(bridge.type().parameterType(i)), out.parameterSlot(i));
        }
        Opcode opcode = switch (target.kind()) {
            case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
            case VIRTUAL -> Opcode.INVOKEVIRTUAL;
            case INTERFACE_VIRTUAL -> Opcode.INVOKEINTERFACE;
            case CONSTRUCTOR -> Opcode.INVOKESPECIAL;
            default -> throw new IllegalArgumentException("a method reference cannot be made from " + target);
        };
        MethodTypeDesc called = MethodTypeDesc.ofDescriptor(target.lookupDescriptor());
        out.invoke(opcode, target.owner(), target.methodName(), called, target.isOwnerInterface())
                .return_(TypeKind.from(bridge.type().returnType()));
    }
}
