package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Operands.load;
import static dev.vatline.runtime.program.Operands.store;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.*;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.*;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Rewrites one method to call the {@link Meter}: on entry and return, before each backward jump, in each exception
 * handler, before each array, concatenation and JDK call whose cost can be foreseen, and after each JDK call.
 */
final class Metering implements CodeTransform {
    private static final ClassDesc METER = ClassDesc.of(Meter.class.getName());

    private static final ClassDesc RECORD_METHODS = ClassDesc.of("java.lang.runtime.ObjectMethods");

    /** Unless they take text, their methods take a short, fixed time and allocate next to nothing. */
    private static final Set<String> CHEAP =
            AllowList.words("java/lang/", "Boolean Byte Character Double Enum Float Integer Long Math Record Short");

    /** Each adds at most one element to something, so the periodic check of memory is soon enough. */
    private static final Set<String> SMALL = AllowList.words("", """
            add charAt compareTo contains containsKey equals getKey getOrDefault getValue hasNext hashCode isEmpty iterator
            length merge next put remove size
            """);

    private final CodeAttribute code;
    private final boolean isInitializer;
    private final boolean isToString;
    private final Set<Label> passed = new HashSet<>();
    private final Set<Label> handlers = new HashSet<>();
    private int meterSlot;
    private int depthSlot;

    private Metering(CodeAttribute code, MethodModel method) {
        this.code = code;
        this.isInitializer = method.methodName().equalsString("<clinit>");
        this.isToString = method.methodName().equalsString("toString")
                && method.methodTypeSymbol().returnType().equals(CD_String);
    }

    static byte[] rewrite(ClassModel model, ClassHierarchyResolver hierarchy) {
        ClassFile files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
        return files.transformClass(MethodReferences.expand(model, files), (builder, element) -> {
            if (element instanceof MethodModel method && method.code().orElse(null) instanceof CodeAttribute code) {
                Metering metering = new Metering(code, method);
                builder.transformMethod(method, MethodTransform.transformingCode(metering));
            } else {
                builder.with(element);
            }
        });
    }

    /** Whether a static field is one of a compiler's arrays, for an enum or a switch. Code gets a copy of those. */
    static boolean isCompilersArray(String field, boolean isArray) {
        return isArray && field.startsWith("$");
    }

    @Override
    public void atStart(CodeBuilder out) {
        meterSlot = out.allocateLocal(TypeKind.REFERENCE);
        depthSlot = out.allocateLocal(TypeKind.INT);
        out.invokestatic(METER, "current", MethodTypeDesc.of(METER))
                .dup()
                .astore(meterSlot)
                .invokevirtual(METER, "enter", MethodTypeDesc.of(CD_int))
                .istore(depthSlot);
    }

    @Override
    public void accept(CodeBuilder out, CodeElement element) {
        switch (element) {
            case ExceptionCatch handler -> guard(handler, out);
            case LabelTarget target -> {
                passed.add(target.label());
                out.with(element);
                if (handlers.contains(target.label())) {
                    call(out.dup().aload(meterSlot).swap().iload(depthSlot), "caught", CD_Throwable, CD_int);
                }
            }
            case BranchInstruction branch -> jump(Stream.of(branch.target()), element, out);
            case TableSwitchInstruction table -> jump(targets(table.defaultTarget(), table.cases()), element, out);
            case LookupSwitchInstruction table -> jump(targets(table.defaultTarget(), table.cases()), element, out);
            case ReturnInstruction _ -> {
                if (isToString) {
                    // The JDK may be gathering the text of many objects, each of which returns the same long string.
                    Forecasting.forecast(out.dup(), "print");
                }
                call(out.aload(meterSlot).iload(depthSlot), "leave", CD_int).with(element);
            }
            case NewPrimitiveArrayInstruction array -> newArray(1, bytesOf(array.typeKind()), element, out);
            case NewReferenceArrayInstruction _ -> newArray(1, Long.BYTES, element, out);
            case NewMultiArrayInstruction array -> newArray(array.dimensions(), Long.BYTES, element, out);
            case InvokeInstruction invocation -> invoke(invocation, out);
            case InvokeDynamicInstruction dynamic
            when dynamic.bootstrapMethod().owner().equals(RECORD_METHODS) -> Forecasting.recordMethod(dynamic, out);
            case InvokeDynamicInstruction dynamic
            when dynamic.typeSymbol().returnType().equals(CD_String) -> concatenate(dynamic, out);
            case FieldInstruction field -> access(field, out);
            default -> out.with(element);
        }
    }

    /** A handler that guarded itself would catch the meter's error for ever. */
    private void guard(ExceptionCatch handler, CodeBuilder out) {
        handlers.add(handler.handler());
        int start = code.labelToBci(handler.handler());
        if (start >= code.labelToBci(handler.tryEnd())) {
            out.with(handler);
        } else if (start > code.labelToBci(handler.tryStart())) {
            out.exceptionCatch(handler.tryStart(), handler.handler(), handler.handler(), handler.catchType());
        }
    }

    private void jump(Stream<Label> targets, CodeElement jump, CodeBuilder out) {
        if (targets.anyMatch(passed::contains)) {
            call(out.aload(meterSlot), "step");
        }
        out.with(jump);
    }

    private void newArray(int dimensions, int bytesEach, CodeElement allocation, CodeBuilder out) {
        List<ClassDesc> lengths = Collections.nCopies(dimensions, CD_int);
        int[] slots = store(lengths, out);
        // Each level is checked, since an empty last level would hide the ones above it.
        for (int level = 1; level <= dimensions; level++) {
            out.aload(meterSlot).dconst_1();
            for (int i = 0; i < level; i++) {
                out.iload(slots[i]).i2d().dmul();
            }
            call(out.loadConstant(level == dimensions ? bytesEach : 3 * Long.BYTES), "reserve", CD_double, CD_int);
        }
        load(lengths, slots, out).with(allocation);
    }

    private void concatenate(InvokeDynamicInstruction concatenation, CodeBuilder out) {
        List<ClassDesc> parts = concatenation.typeSymbol().parameterList();
        int[] slots = store(parts, out);
        out.aload(meterSlot).dconst_0();
        for (int i = 0; i < slots.length; i++) {
            if (!parts.get(i).isPrimitive()) {
                out.aload(slots[i])
                        .invokestatic(Forecasting.FORECAST, "length", MethodTypeDesc.of(CD_double, CD_Object))
                        .dadd();
            }
        }
        call(out.loadConstant(Character.BYTES), "reserve", CD_double, CD_int);
        load(parts, slots, out).with(concatenation);
    }

    private void invoke(InvokeInstruction invocation, CodeBuilder out) {
        if (Replacements.replace(invocation, out)) {
            call(out.aload(meterSlot), "called");
            return;
        }
        Forecasting.takePrecautions(invocation, out);
        Growth growth = Growth.of(invocation.method());
        if (growth != null && growth != Growth.STREAM) {
            reserve(growth, invocation.typeSymbol().parameterList(), out);
        }
        out.with(invocation);
        String owner = invocation.owner().asInternalName();
        if (returnsNumber(invocation)) {
            call(out.dup().aload(meterSlot).swap(), "madeNumber", CD_Object);
        } else if (growth == Growth.STREAM) {
            ClassDesc stream = invocation.typeSymbol().returnType();
            out.invokestatic(METER, "watch", MethodTypeDesc.of(stream, stream));
        } else if ((AllowList.isReserved(owner) && !isCheap(invocation)) || owner.startsWith("[")) {
            boolean isSmall = owner.startsWith("java/")
                    && SMALL.contains(invocation.name().stringValue());
            call(out.aload(meterSlot), isSmall ? "calledSmall" : "called");
        }
    }

    private static boolean isCheap(InvokeInstruction invocation) {
        return CHEAP.contains(invocation.owner().asInternalName())
                && !invocation.typeSymbol().parameterList().contains(CD_String);
    }

    /** Compilers leave a new object on the stack after its constructor. Code that does not will fail to load. */
    private static boolean returnsNumber(InvokeInstruction invocation) {
        ClassDesc result = invocation.name().equalsString("<init>")
                ? invocation.owner().asSymbol()
                : invocation.typeSymbol().returnType();
        return result.descriptorString().startsWith("Ljava/math/Big");
    }

    private void reserve(Growth growth, List<ClassDesc> parameters, CodeBuilder out) {
        int[] slots = store(parameters, out);
        int first = slots[parameters.indexOf(CD_int)];
        int last = slots[parameters.lastIndexOf(CD_int)];
        switch (growth) {
            case ELEMENTS ->
                call(out.aload(meterSlot).iload(last).i2d().loadConstant(Long.BYTES), "reserve", CD_double, CD_int);
            case DIGITS -> call(out.aload(meterSlot).iload(first), "reserveDigits", CD_int);
            case POWER -> call(out.dup().aload(meterSlot).swap().iload(first), "reservePower", CD_Object, CD_int);
            case COPIES -> {
                // The text is the receiver, or else the first argument, which can also be one code point.
                if (parameters.size() == 1) {
                    out.dup();
                } else if (parameters.getFirst().isPrimitive()) {
                    out.aconst_null();
                } else {
                    out.aload(slots[0]);
                }
                call(out.aload(meterSlot).swap().iload(last), "reserveCopies", CD_Object, CD_int);
            }
            case STREAM -> throw new AssertionError(growth);
        }
        load(parameters, slots, out);
    }

    private void access(FieldInstruction field, CodeBuilder out) {
        out.with(field);
        ClassDesc type = field.typeSymbol();
        boolean ownInitializer = isInitializer
                && field.owner()
                        .asInternalName()
                        .equals(code.parent()
                                .orElseThrow()
                                .parent()
                                .orElseThrow()
                                .thisClass()
                                .asInternalName());
        if (field.opcode() == Opcode.GETSTATIC
                && !ownInitializer
                && isCompilersArray(field.name().stringValue(), type.isArray())) {
            out.invokevirtual(type, "clone", MethodTypeDesc.of(CD_Object)).checkcast(type);
        }
    }

    private static CodeBuilder call(CodeBuilder out, String method, ClassDesc... parameters) {
        return out.invokevirtual(METER, method, MethodTypeDesc.of(CD_void, parameters));
    }

    private static Stream<Label> targets(Label otherwise, List<SwitchCase> cases) {
        return Stream.concat(Stream.of(otherwise), cases.stream().map(SwitchCase::target));
    }

    private static int bytesOf(TypeKind kind) {
        return switch (kind) {
            case BOOLEAN, BYTE -> Byte.BYTES;
            case CHAR, SHORT -> Short.BYTES;
            case INT, FLOAT -> Integer.BYTES;
            default -> Long.BYTES;
        };
    }
}
