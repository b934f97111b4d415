package dev.vatline.runtime.program;

import dev.vatline.api.Blueprint;
import dev.vatline.runtime.vat.ObjectType;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.InterfaceMethodRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.constant.ConstantDescs;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What a version's code could use to ask another vat for something. */
final class Mentions {
    private static final String BLUEPRINT = Blueprint.class.getName().replace('.', '/');

    private final Set<String> interfaceMethods = new HashSet<>();
    private final Set<String> classLiterals = new HashSet<>();
    private final Set<String> texts = new HashSet<>();

    /** The classes whose code asks for some object's class. */
    private final Set<String> askers = new HashSet<>();

    private boolean makesVatsByClass;
    private boolean makesVatsByName;

    Mentions(Jar jar) {
        jar.classesOfVats().values().forEach(this::add);
    }

    /** The saved names of the classes that it may make vats of. */
    List<String> madeIn(LoadedProgram program) {
        return program.durableTypes().stream()
                .filter(type -> mayMakeVatOf(type.type()))
                .map(ObjectType::savedName)
                .toList();
    }

    private void add(ClassModel model) {
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof InterfaceMethodRefEntry call
                    && !call.owner().asInternalName().startsWith("java/")) {
                interfaceMethods.add(call.name().stringValue());
            } else if (entry instanceof MethodRefEntry call
                    && call.owner().name().equalsString(BLUEPRINT)
                    && (call.name().equalsString("of") || call.name().equalsString(ConstantDescs.INIT_NAME))) {
                boolean isByName = call.type().stringValue().startsWith("(" + String.class.descriptorString());
                makesVatsByName |= isByName;
                makesVatsByClass |= !isByName;
            } else if (entry instanceof MemberRefEntry call && call.name().equalsString("getClass")) {
                askers.add(model.thisClass().asInternalName().replace('/', '.'));
            } else if (entry instanceof StringEntry text) {
                texts.add(text.stringValue());
            }
        }
        model.methods().stream()
                .flatMap(method -> method.code().stream())
                .flatMap(code -> code.elementStream())
                .forEach(element -> {
                    if (element instanceof ConstantInstruction.LoadConstantInstruction load
                            && load.constantEntry() instanceof ClassEntry type) {
                        classLiterals.add(type.asInternalName().replace('/', '.'));
                    }
                });
    }

    boolean mayCall(String javaName) {
        return interfaceMethods.contains(javaName);
    }

    /** As {@link #mayMakeVatOf}, but only if the code itself names the class. Otherwise a caller chooses that. */
    boolean makesVatsOf(ObjectType type) {
        String name = type.type().getName();
        return (makesVatsByClass && (classLiterals.contains(name) || askers.contains(name)))
                || (makesVatsByName && (texts.contains(name) || texts.contains(type.savedName())));
    }

    boolean mayMakeVatOf(Class<?> type) {
        return makesVatsByName || (makesVatsByClass && (!askers.isEmpty() || classLiterals.contains(type.getName())));
    }
}
