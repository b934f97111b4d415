package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Operands.load;
import static dev.vatline.runtime.program.Operands.store;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.vatline.runtime.bytecode.Initializers;
import dev.vatline.runtime.bytecode.PlainRecords;
import java.lang.classfile.*;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.*;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Rewrites one method to call the {@link Meter}: on entry and return, before each backward jump, in each exception
 * handler, before each array, concatenation and JDK call whose cost can be foreseen, and after each JDK call. A method
 * with none of those inside it, such as an accessor, is left alone.
 */
final class Metering implements CodeTransform {
    private static final ClassDesc METER = ClassDesc.of(Meter.class.getName());
    private static final ClassDesc FORECAST = ClassDesc.of(Forecast.class.getName());
    private static final ClassDesc ORIGINS = ClassDesc.of(Origins.class.getName());
    private static final ClassDesc STREAMS = ClassDesc.of(Streams.class.getName());

    private static final ClassDesc RECORD_METHODS = ClassDesc.of("java.lang.runtime.ObjectMethods");

    private static final ClassDesc CONCATENATIONS = ClassDesc.of("java.lang.invoke.StringConcatFactory");

    private static final AtomicInteger METHODS = new AtomicInteger();

    private final CodeAttribute code;
    private final boolean canLock;
    private final boolean isToString;
    private final Set<Label> passed = new HashSet<>();
    private final Set<Label> handlers = new HashSet<>();
    private int meterSlot;
    private int depthSlot;

    private Metering(CodeAttribute code, MethodModel method, boolean canLock) {
        this.code = code;
        this.canLock = canLock;
        this.isToString = method.methodName().equalsString("toString")
                && method.methodTypeSymbol().returnType().equals(CD_String);
    }

    static byte[] rewrite(
            ClassModel model,
            ClassHierarchyResolver hierarchy,
            boolean canLock,
            Confinement confinement,
            IdentityHiding hiding,
            TimelessCode timeless,
            boolean isDurable) {
        ClassFile files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
        ClassModel expanded = MethodReferences.expand(
                isDurable ? Initializers.addTo(model, files, timeless::mayAskTheTime) : PlainRecords.mark(model, files),
                files);
        ClassModel ordered = InsertionOrder.keep(expanded, files);
        ClassModel confined = confinement.confine(ordered, files);
        ClassTransform metered = (builder, element) -> {
            if (element instanceof MethodModel method
                    && method.code().orElse(null) instanceof CodeAttribute code
                    && !isTrivial(method, code)) {
                Metering metering = new Metering(code, method, canLock);
                builder.transformMethod(method, MethodTransform.transformingCode(metering.andThen(hiding.in(method))));
            } else {
                builder.with(element);
            }
        };
        return files.transformClass(confined, metered.andThen(ClassTransform.endHandler(hiding::mark)));
    }

    /** Whether it is the body that a compiler gives a record's method of this name. */
    static boolean isOfRecord(CodeElement element, String method) {
        return element instanceof InvokeDynamicInstruction dynamic
                && dynamic.bootstrapMethod().owner().equals(RECORD_METHODS)
                && dynamic.name().equalsString(method);
    }

    static boolean isConcatenation(InvokeDynamicInstruction call) {
        return call.bootstrapMethod().owner().equals(CONCATENATIONS);
    }

    private static boolean isTrivial(MethodModel method, CodeAttribute code) {
        Set<Label> passed = new HashSet<>();
        for (CodeElement element : code) {
            boolean isMetered = switch (element) {
                case LabelTarget target -> !passed.add(target.label());
                case InvokeInstruction call -> MemoryCharge.of(call) != MemoryCharge.NONE;
                case InvokeDynamicInstruction _,
                        ExceptionCatch _,
                        NewPrimitiveArrayInstruction _,
                        NewReferenceArrayInstruction _,
                        NewMultiArrayInstruction _ -> true;
                default -> Jumps.targets(element).anyMatch(passed::contains);
            };
            if (isMetered || leavesProgram(element)) {
                return false;
            }
        }
        return !method.methodName().equalsString("toString");
    }

    /** Whether it can run code that is not the program's, apart from arithmetic. An interface can be a reference's. */
    private static boolean leavesProgram(CodeElement element) {
        return switch (element) {
            case InvokeInstruction call ->
                switch (MemoryCharge.of(call)) {
                    case NONE -> call.typeSymbol().returnType().equals(CD_String);
                    case OWN -> call.isInterface();
                    default -> true;
                };
            case FieldInstruction field -> AllowList.isReserved(field.owner().asInternalName());
            case InvokeDynamicInstruction _ -> true;
            default -> false;
        };
    }

    @Override
    public void atStart(CodeBuilder out) {
        meterSlot = out.allocateLocal(TypeKind.REFERENCE);
        depthSlot = out.allocateLocal(TypeKind.INT);
        code.elementStream().filter(LineNumber.class::isInstance).limit(1).forEach(out::with);
        out.invokestatic(METER, "current", MethodTypeDesc.of(METER)).dup().astore(meterSlot);
        if (code.elementStream().anyMatch(Metering::leavesProgram)) {
            out.loadConstant(METHODS.incrementAndGet())
                    .invokevirtual(METER, "enterWithHeadroom", MethodTypeDesc.of(CD_int, CD_int));
        } else {
            out.invokevirtual(METER, "enter", MethodTypeDesc.of(CD_int));
        }
        out.istore(depthSlot);
    }

    @Override
    public void accept(CodeBuilder out, CodeElement element) {
        switch (element) {
            // Libraries and trusted code can hold locks, which their finally blocks must release.
            case ExceptionCatch handler when canLock && handler.catchType().isEmpty() -> out.with(handler);
            case ExceptionCatch handler -> guard(handler, out);
            case LabelTarget target -> {
                passed.add(target.label());
                out.with(element);
                if (handlers.contains(target.label())) {
                    call(out.dup().aload(meterSlot).swap().iload(depthSlot), "caught", CD_Throwable, CD_int);
                }
            }
            case ReturnInstruction _ -> {
                if (isToString) {
                    // The JDK may be gathering the text of many objects, each of which returns the same long string.
                    print(out.dup());
                }
                call(out.aload(meterSlot).iload(depthSlot), "leave", CD_int).with(element);
            }
            case NewPrimitiveArrayInstruction array -> newArray(1, bytesOf(array.typeKind()), element, out);
            case NewReferenceArrayInstruction _ -> newArray(1, Long.BYTES, element, out);
            case NewMultiArrayInstruction array -> newArray(array.dimensions(), Long.BYTES, element, out);
            case InvokeInstruction invocation -> invoke(invocation, out);
            case InvokeDynamicInstruction dynamic when isOfRecord(dynamic, "toString") -> printRecord(dynamic, out);
            case InvokeDynamicInstruction dynamic when isConcatenation(dynamic) -> concatenate(dynamic, out);
            default -> {
                if (Jumps.targets(element).anyMatch(passed::contains)) {
                    call(out.aload(meterSlot), "step");
                }
                out.with(element);
            }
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
                        .invokestatic(FORECAST, "length", MethodTypeDesc.of(CD_double, CD_Object))
                        .dadd();
            }
        }
        call(out.loadConstant(Character.BYTES), "reserve", CD_double, CD_int);
        load(parts, slots, out).with(concatenation);
    }

    /** A record's generated {@code toString} prints its components. */
    private static void printRecord(InvokeDynamicInstruction method, CodeBuilder out) {
        List<ClassDesc> operands = method.typeSymbol().parameterList();
        int[] slots = store(operands, out);
        for (ConstantDesc argument : method.bootstrapArgs()) {
            if (argument instanceof DirectMethodHandleDesc getter
                    && getter.kind() == DirectMethodHandleDesc.Kind.GETTER
                    && !getter.invocationType().returnType().isPrimitive()) {
                out.aload(slots[0])
                        .getfield(
                                getter.owner(),
                                getter.methodName(),
                                getter.invocationType().returnType());
                print(out);
            }
        }
        load(operands, slots, out).with(method);
    }

    private static void print(CodeBuilder out) {
        out.invokestatic(FORECAST, "print", MethodTypeDesc.of(CD_void, CD_Object));
    }

    private void invoke(InvokeInstruction invocation, CodeBuilder out) {
        Growth growth = Growth.of(invocation.method());
        List<ClassDesc> noted = Origins.areNoted(invocation) ? Precaution.operandTypes(invocation) : List.of();
        int[] notedSlots = store(noted, out);
        load(noted, notedSlots, out);
        if (!Replacements.replace(invocation, out)) {
            Precaution.take(Precaution.before(invocation), FORECAST, invocation, out);
            if (growth != null && growth != Growth.STREAM) {
                reserve(growth, invocation.typeSymbol().parameterList(), out);
            }
            out.with(invocation);
        }
        if (Origins.areNoted(invocation)) {
            noteOrigins(noted, notedSlots, out);
        }
        if (growth == Growth.STREAM) {
            ClassDesc stream = invocation.typeSymbol().returnType();
            out.invokestatic(STREAMS, "watch", MethodTypeDesc.of(stream, stream));
        }
        switch (MemoryCharge.of(invocation)) {
            case NONE, OWN -> {}
            case SMALL -> call(out.aload(meterSlot), "calledSmall");
            case TEXT -> call(out.dup().aload(meterSlot).swap(), "madeText", CD_Object);
            case NUMBER -> call(out.dup().aload(meterSlot).swap(), "madeNumber", CD_Object);
            case UNKNOWN -> call(out.aload(meterSlot), "called");
        }
    }

    private static void noteOrigins(List<ClassDesc> types, int[] slots, CodeBuilder out) {
        MethodTypeDesc note = MethodTypeDesc.of(CD_void, CD_Object, CD_Object);
        if (types.stream().allMatch(ClassDesc::isPrimitive)) {
            out.dup().aconst_null().invokestatic(ORIGINS, "note", note);
        }
        for (int i = 0; i < slots.length; i++) {
            if (!types.get(i).isPrimitive()) {
                out.dup().aload(slots[i]).invokestatic(ORIGINS, "note", note);
            }
        }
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

    private static CodeBuilder call(CodeBuilder out, String method, ClassDesc... parameters) {
        return out.invokevirtual(METER, method, MethodTypeDesc.of(CD_void, parameters));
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
