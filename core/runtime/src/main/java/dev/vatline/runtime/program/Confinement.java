package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Rewrites one class, so that a use which {@link LibraryRules} refuses throws when it is reached. Other calls get one of
 * the {@link Guards} before them, or one of the {@link Substitutes} in their place. A trusted program only gets its loggers so.
 */
final class Confinement {
    private static final ClassDesc GUARDS = ClassDesc.of(Guards.class.getName());
    private static final ClassDesc SUBSTITUTES = ClassDesc.of(Substitutes.class.getName());

    private final Rewriter jar;
    /** The uses that need anything done, each with the class outside the jar that has the member. */
    private final Map<MemberRefEntry, String> owners = new HashMap<>();

    private int line;

    Confinement(Rewriter jar) {
        this.jar = jar;
    }

    /** Whether a member can be used as it is, and so by reflection too. */
    static boolean isFree(String owner, String member, String descriptor) {
        return LibraryRules.allows(owner, member, descriptor)
                && Guards.before(owner, member) == null
                && !Substitutes.covers(owner, member);
    }

    ClassModel confine(ClassModel model, ClassFile files) {
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof MemberRefEntry member) {
                String owner = jar.ownerOutside(member);
                if (owner != null && needsChange(owner, member)) {
                    owners.put(member, owner);
                }
            }
        }
        if (owners.isEmpty() && model.methods().stream().noneMatch(Confinement::isFinalizer)) {
            return model;
        }
        ClassTransform withoutFinalizer =
                ClassTransform.dropping(element -> element instanceof MethodModel method && isFinalizer(method));
        return files.parse(files.transformClass(
                model,
                withoutFinalizer.andThen(
                        ClassTransform.transformingMethodBodies((out, element) -> rewrite(model, element, out)))));
    }

    private boolean needsChange(String owner, MemberRefEntry member) {
        String name = member.name().stringValue();
        return jar.isTrusted()
                ? isLogging(owner, name, member.type().stringValue())
                : !isFree(owner, name, member.type().stringValue());
    }

    /** A logger with a resource bundle has no substitute. */
    private static boolean isLogging(String owner, String name, String descriptor) {
        return Substitutes.covers(owner, name)
                && (owner.equals("org/slf4j/MDC")
                        || (name.equals("getLogger")
                                && MethodTypeDesc.ofDescriptor(descriptor).parameterCount() == 1));
    }

    static boolean isFinalizer(MethodModel method) {
        return method.methodName().equalsString("finalize")
                && method.methodType().equalsString("()V");
    }

    private void rewrite(ClassModel model, CodeElement element, CodeBuilder out) {
        if (element instanceof LineNumber number) {
            line = number.line();
        }
        MemberRefEntry member = switch (element) {
            case InvokeInstruction call -> call.method();
            case FieldInstruction access -> access.field();
            default -> null;
        };
        String owner = owners.get(member);
        if (member == null || owner == null) {
            out.with(element);
            return;
        }
        String name = member.name().stringValue();
        if (!(element instanceof InvokeInstruction call
                && LibraryRules.allows(owner, name, member.type().stringValue())
                && (guard(owner, call, out) || substitute(owner, call, out)))) {
            out.loadConstant(LibraryRules.refusal(owner, name, Site.show(model, line)))
                    .invokestatic(GUARDS, "refuse", MethodTypeDesc.of(CD_void, CD_String))
                    .with(element);
        }
    }

    /** The call stays where it is, since the JDK checks a reflective one against its caller. */
    private static boolean guard(String owner, InvokeInstruction call, CodeBuilder out) {
        Precaution guard = Guards.before(owner, call.name().stringValue());
        if (guard != null) {
            Precaution.take(List.of(guard), GUARDS, call, out);
            out.with(call);
        }
        return guard != null;
    }

    private static boolean substitute(String owner, InvokeInstruction call, CodeBuilder out) {
        MethodTypeDesc type = MethodTypeDesc.of(call.typeSymbol().returnType(), Precaution.operandTypes(call));
        String substitute = Substitutes.inPlaceOf(owner, call.name().stringValue(), type);
        if (substitute != null) {
            out.invokestatic(SUBSTITUTES, substitute, type);
        }
        return substitute != null;
    }
}
