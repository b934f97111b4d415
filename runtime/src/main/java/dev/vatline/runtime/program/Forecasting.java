package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Operands.load;
import static dev.vatline.runtime.program.Operands.store;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.*;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;

/** Writes the calls to {@link Forecast} for {@link Metering}. */
final class Forecasting {
    static final ClassDesc FORECAST = ClassDesc.of(Forecast.class.getName());

    private Forecasting() {}

    /** A record's generated {@code toString} prints its components. */
    static void printRecord(InvokeDynamicInstruction method, CodeBuilder out) {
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

    static void takePrecautions(InvokeInstruction invocation, CodeBuilder out) {
        List<Precaution> precautions = Precaution.before(invocation);
        if (precautions.isEmpty()) {
            return;
        }
        List<ClassDesc> types = Precaution.operandTypes(invocation);
        int[] slots = store(types, out);
        for (Precaution precaution : precautions) {
            List<ClassDesc> parameters = new ArrayList<>();
            for (int operand : precaution.operands()) {
                ClassDesc type = types.get(operand);
                out.loadLocal(TypeKind.from(type), slots[operand]);
                parameters.add(type.isPrimitive() ? type : CD_Object);
            }
            out.invokestatic(FORECAST, precaution.forecast(), MethodTypeDesc.of(CD_void, parameters));
        }
        load(types, slots, out);
    }

    static void print(CodeBuilder out) {
        out.invokestatic(FORECAST, "print", MethodTypeDesc.of(CD_void, CD_Object));
    }
}
