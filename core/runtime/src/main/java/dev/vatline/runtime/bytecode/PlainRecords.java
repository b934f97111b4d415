package dev.vatline.runtime.bytecode;

import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.vatline.values.RecordType;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.RecordAttribute;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Marks each record whose constructor only keeps its arguments. It cannot refuse or change a value, so nothing need test that. */
public final class PlainRecords {
    private PlainRecords() {}

    public static ClassModel mark(ClassModel model, ClassFile files) {
        RecordAttribute record = model.findAttribute(Attributes.record()).orElse(null);
        if (record == null || !isPlain(model, record.components())) {
            return model;
        }
        return files.parse(files.transformClass(
                model, ClassTransform.endHandler(out -> Initializers.addMark(RecordType.PLAIN_MARK, out))));
    }

    private static Stream<CodeElement> constructorOf(ClassModel model, List<RecordComponentInfo> components) {
        MethodTypeDesc canonical = MethodTypeDesc.of(
                CD_void,
                components.stream().map(RecordComponentInfo::descriptorSymbol).toList());
        return model.methods().stream()
                .filter(method -> method.methodName().equalsString(INIT_NAME)
                        && method.methodTypeSymbol().equals(canonical))
                .flatMap(method -> method.code().stream().flatMap(CodeModel::elementStream));
    }

    private static boolean isPlain(ClassModel model, List<RecordComponentInfo> components) {
        List<Object> expected =
                new ArrayList<>(List.of(0, "java/lang/Record" + INIT_NAME + MTD_void.descriptorString()));
        int slot = 1;
        for (RecordComponentInfo component : components) {
            expected.addAll(
                    List.of(0, slot, model.thisClass().asInternalName() + component.name() + component.descriptor()));
            slot += TypeKind.from(component.descriptorSymbol()).slotSize();
        }
        expected.add(Opcode.RETURN);
        return expected.equals(constructorOf(model, components)
                .filter(Instruction.class::isInstance)
                .map(element -> meaningOf((Instruction) element))
                .toList());
    }

    /** The slot that it loads, the member that it calls or sets, or else its opcode. */
    private static Object meaningOf(Instruction instruction) {
        return switch (instruction) {
            case LoadInstruction load -> load.slot();
            case InvokeInstruction call -> call.owner().asInternalName() + call.name() + call.type();
            case FieldInstruction field
            when field.opcode() == Opcode.PUTFIELD -> field.owner().asInternalName() + field.name() + field.type();
            default -> instruction.opcode();
        };
    }
}
