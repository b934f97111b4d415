package dev.vatline.values;

import static dev.vatline.values.Accessors.describe;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Calls a method or a constructor with no reflection, and wraps no exception. */
final class Invoker {
    private final Executable target;
    /** Generated on first use, since a caller never needs it. It has no state, so threads may race. */
    private @Nullable BiFunction<@Nullable Object, @Nullable Object[], @Nullable Object> call;

    Invoker(Executable target) {
        this.target = target;
    }

    /** Throws what the target throws, checked or not. */
    @Nullable
    Object invoke(@Nullable Object receiver, @Nullable Object[] arguments) {
        return call().apply(receiver, arguments);
    }

    void prepare() {
        var _ = call();
    }

    private BiFunction<@Nullable Object, @Nullable Object[], @Nullable Object> call() {
        var known = call;
        if (known == null) {
            known = Accessors.define(target.getDeclaringClass(), this::writeCall);
            call = known;
        }
        return known;
    }

    private void writeCall(CodeBuilder code) {
        Class<?> owner = target.getDeclaringClass();
        if (!(target instanceof Method method)) {
            code.new_(describe(owner))
                    .dup()
                    .invokespecial(describe(owner), INIT_NAME, MethodTypeDesc.of(CD_void, loadArguments(code)));
            return;
        }
        Opcode opcode = Opcode.INVOKESTATIC;
        if (!Modifier.isStatic(method.getModifiers())) {
            Accessors.loadReceiver(owner, code);
            opcode = owner.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
        }
        MethodTypeDesc type = MethodTypeDesc.of(describe(method.getReturnType()), loadArguments(code));
        Accessors.box(
                method.getReturnType(),
                code.invoke(opcode, describe(owner), method.getName(), type, owner.isInterface()));
    }

    /** Returns their types. */
    private ClassDesc[] loadArguments(CodeBuilder code) {
        Class<?>[] parameters = target.getParameterTypes();
        ClassDesc[] types = new ClassDesc[parameters.length];
        for (int i = 0; i < types.length; i++) {
            Accessors.loadValue(i, parameters[i], code);
            types[i] = describe(parameters[i]);
        }
        return types;
    }
}
