package dev.vatline.values;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Generates a function that uses a class's members as its own code would. It has no logic, so the codecs stay one piece of code
 * that all programs share. It names only the JDK's types and the class's own, since a program's loader cannot see ours.
 */
final class Accessors {
    private static final int RECEIVER_SLOT = 1;
    private static final int VALUES_SLOT = 2;

    private Accessors() {}

    /** A function of a receiver and an array of values. Its {@code body} has no branch, and leaves the result on the stack. */
    @SuppressWarnings("unchecked")
    static BiFunction<@Nullable Object, @Nullable Object[], @Nullable Object> define(
            Class<?> owner, Consumer<CodeBuilder> body) {
        byte[] bytes = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS)
                .build(
                        ClassDesc.of(owner.getName().concat("$$Accessor")),
                        type -> type.withInterfaceSymbols(describe(BiFunction.class))
                                .withMethodBody(
                                        INIT_NAME,
                                        MTD_void,
                                        0,
                                        code -> code.aload(0)
                                                .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                                .return_())
                                .withMethodBody(
                                        "apply",
                                        MethodTypeDesc.of(CD_Object, CD_Object, CD_Object),
                                        ClassFile.ACC_PUBLIC,
                                        code -> {
                                            body.accept(code.aload(VALUES_SLOT)
                                                    .checkcast(CD_Object.arrayType())
                                                    .astore(VALUES_SLOT));
                                            code.areturn();
                                        }));
        try {
            Lookup lookup = owner.getModule().equals(Accessors.class.getModule())
                    ? MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
                    : JdkFields.lookupIn(owner);
            Class<?> type = lookup.defineHiddenClass(bytes, true, Lookup.ClassOption.NESTMATE)
                    .lookupClass();
            return (BiFunction<@Nullable Object, @Nullable Object[], @Nullable Object>)
                    lookup.findConstructor(type, MethodType.methodType(void.class))
                            .invoke();
        } catch (RuntimeException | Error error) {
            throw error;
        } catch (Throwable error) {
            throw new IllegalStateException("the members of " + owner.getName() + " cannot be reached", error);
        }
    }

    static CodeBuilder loadReceiver(Class<?> type, CodeBuilder code) {
        return code.aload(RECEIVER_SLOT).checkcast(describe(type));
    }

    static CodeBuilder loadValue(int index, Class<?> type, CodeBuilder code) {
        ClassDesc box = boxOf(type);
        loadPlace(index, code).aaload().checkcast(box);
        return type.isPrimitive()
                ? code.invokevirtual(box, type.getName().concat("Value"), MethodTypeDesc.of(describe(type)))
                : code;
    }

    /** The array of values, and an index. */
    static CodeBuilder loadPlace(int index, CodeBuilder code) {
        return code.aload(VALUES_SLOT).loadConstant(index);
    }

    /** Makes an object of what is on the stack. */
    static CodeBuilder box(Class<?> type, CodeBuilder code) {
        if (type == void.class) {
            return code.aconst_null();
        }
        return type.isPrimitive()
                ? code.invokestatic(boxOf(type), "valueOf", MethodTypeDesc.of(boxOf(type), describe(type)))
                : code;
    }

    static ClassDesc describe(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }

    private static ClassDesc boxOf(Class<?> type) {
        return describe(type.isPrimitive() ? MethodType.methodType(type).wrap().returnType() : type);
    }
}
