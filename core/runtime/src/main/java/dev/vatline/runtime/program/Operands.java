package dev.vatline.runtime.program;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.util.List;

/** Sets an instruction's operands aside, so that a check can read them first. */
final class Operands {
    private Operands() {}

    /** Moves values from the top of the stack to new locals. */
    static int[] store(List<ClassDesc> types, CodeBuilder out) {
        int[] slots = new int[types.size()];
        for (int i = slots.length - 1; i >= 0; i--) {
            TypeKind kind = TypeKind.from(types.get(i));
            slots[i] = out.allocateLocal(kind);
            out.storeLocal(kind, slots[i]);
        }
        return slots;
    }

    static CodeBuilder load(List<ClassDesc> types, int[] slots, CodeBuilder out) {
        for (int i = 0; i < slots.length; i++) {
            out.loadLocal(TypeKind.from(types.get(i)), slots[i]);
        }
        return out;
    }
}
