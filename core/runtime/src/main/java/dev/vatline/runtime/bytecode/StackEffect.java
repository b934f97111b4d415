package dev.vatline.runtime.bytecode;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.*;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.DiscontinuedInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.NopInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** How many slots an instruction takes from the operand stack, and how many it leaves there. */
public record StackEffect(int taken, int left) {
    public static StackEffect of(Instruction instruction) {
        return switch (instruction) {
            case LoadInstruction load -> new StackEffect(0, load.typeKind().slotSize());
            case StoreInstruction store -> new StackEffect(store.typeKind().slotSize(), 0);
            case ConstantInstruction constant ->
                new StackEffect(0, constant.typeKind().slotSize());
            case ArrayLoadInstruction load -> new StackEffect(2, load.typeKind().slotSize());
            case ArrayStoreInstruction store ->
                new StackEffect(2 + store.typeKind().slotSize(), 0);
            case ConvertInstruction convert ->
                new StackEffect(convert.fromType().slotSize(), convert.toType().slotSize());
            case OperatorInstruction operator -> ofOperator(operator);
            case FieldInstruction access -> ofAccess(access);
            case InvokeInstruction call -> ofCall(call.typeSymbol(), call.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
            case InvokeDynamicInstruction call -> ofCall(call.typeSymbol(), 0);
            case NewObjectInstruction _ -> new StackEffect(0, 1);
            case NewMultiArrayInstruction array -> new StackEffect(array.dimensions(), 1);
            case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _, TypeCheckInstruction _ ->
                new StackEffect(1, 1);
            case ReturnInstruction end -> new StackEffect(end.typeKind().slotSize(), 0);
            case ThrowInstruction _, MonitorInstruction _, TableSwitchInstruction _, LookupSwitchInstruction _ ->
                new StackEffect(1, 0);
            case BranchInstruction branch -> new StackEffect(operandsOf(branch), 0);
            case StackInstruction shuffle -> ofShuffle(shuffle);
            case IncrementInstruction _, NopInstruction _, DiscontinuedInstruction _ -> new StackEffect(0, 0);
        };
    }

    public static int slotsOf(ClassDesc type) {
        return TypeKind.from(type).slotSize();
    }

    public static int slotsOf(List<ClassDesc> types) {
        return types.stream().mapToInt(StackEffect::slotsOf).sum();
    }

    private static StackEffect ofOperator(OperatorInstruction operator) {
        int size = operator.typeKind().slotSize();
        return switch (operator.opcode()) {
            case ARRAYLENGTH, INEG, LNEG, FNEG, DNEG -> new StackEffect(size, size);
            case LCMP, FCMPL, FCMPG, DCMPL, DCMPG -> new StackEffect(2 * size, 1);
            case LSHL, LSHR, LUSHR -> new StackEffect(size + 1, size);
            default -> new StackEffect(2 * size, size);
        };
    }

    private static StackEffect ofAccess(FieldInstruction access) {
        int size = slotsOf(access.typeSymbol());
        return switch (access.opcode()) {
            case GETSTATIC -> new StackEffect(0, size);
            case PUTSTATIC -> new StackEffect(size, 0);
            case GETFIELD -> new StackEffect(1, size);
            default -> new StackEffect(1 + size, 0);
        };
    }

    private static StackEffect ofCall(MethodTypeDesc type, int receivers) {
        return new StackEffect(receivers + slotsOf(type.parameterList()), slotsOf(type.returnType()));
    }

    private static int operandsOf(BranchInstruction branch) {
        String name = branch.opcode().name();
        return name.startsWith("GOTO") ? 0 : name.contains("CMP") ? 2 : 1;
    }

    private static StackEffect ofShuffle(StackInstruction shuffle) {
        return switch (shuffle.opcode()) {
            case POP -> new StackEffect(1, 0);
            case POP2 -> new StackEffect(2, 0);
            case DUP -> new StackEffect(1, 2);
            case DUP_X1 -> new StackEffect(2, 3);
            case DUP_X2 -> new StackEffect(3, 4);
            case DUP2 -> new StackEffect(2, 4);
            case DUP2_X1 -> new StackEffect(3, 5);
            case DUP2_X2 -> new StackEffect(4, 6);
            default -> new StackEffect(2, 2);
        };
    }
}
