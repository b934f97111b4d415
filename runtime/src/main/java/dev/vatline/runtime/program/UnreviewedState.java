package dev.vatline.runtime.program;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds state in a {@linkplain ReviewedLibraries reviewed library} that its lists may not know, since any release can add
 * some. It looks only for what is no cache: a static field that others assign, that has a setter, or that counts.
 */
final class UnreviewedState {
    private static final Set<Opcode> STEPS = Set.of(Opcode.IADD, Opcode.ISUB, Opcode.LADD, Opcode.LSUB);

    private final Libraries libraries;
    private final Map<String, Optional<ClassModel>> models = new HashMap<>();
    private final Set<String> followed = new HashSet<>();

    UnreviewedState(Libraries libraries) {
        this.libraries = libraries;
    }

    /** The fields that a site outside those libraries changes by using a member of one. */
    Set<String> changedBy(Site site, MemberRefEntry member) {
        Set<String> fields = new TreeSet<>();
        assigned(site).ifPresent(fields::add);
        codeOf(member)
                .filter(inner -> isSetter(inner.method()))
                .forEach(inner -> assigned(inner).ifPresent(fields::add));
        Deque<MemberRefEntry> pending = new ArrayDeque<>(List.of(member));
        while (!pending.isEmpty()) {
            MemberRefEntry next = pending.remove();
            if (followed.add(nameOf(next) + next.type().stringValue())) {
                codeOf(next).forEach(inner -> {
                    assigned(inner).filter(field -> counts(inner, field)).ifPresent(fields::add);
                    inner.members().forEach(pending::add);
                });
            }
        }
        if (!fields.isEmpty()) {
            // Another site may lead to the same field, and must not pass for that.
            followed.clear();
        }
        return fields;
    }

    private Stream<Site> codeOf(MemberRefEntry member) {
        String owner = member.owner().asInternalName();
        if (member instanceof FieldRefEntry || !ReviewedLibraries.has(owner)) {
            return Stream.empty();
        }
        return models.computeIfAbsent(owner, _ -> Optional.ofNullable(libraries.model(owner))).stream()
                .flatMap(type -> type.methods().stream()
                        .filter(method ->
                                method.methodName().equalsString(member.name().stringValue())
                                        && method.methodType()
                                                .equalsString(member.type().stringValue()))
                        .flatMap(method -> Site.all(type, method)));
    }

    private static boolean isSetter(MethodModel method) {
        return method.flags().has(AccessFlag.STATIC)
                && method.methodTypeSymbol().parameterCount() > 0
                && method.methodTypeSymbol().returnType().equals(ConstantDescs.CD_void);
    }

    /** Whether what a site assigns is the field itself, plus or minus one operand. */
    private static boolean counts(Site site, String field) {
        List<CodeElement> before = site.code().subList(0, site.index()).reversed().stream()
                .filter(element -> element instanceof Instruction && !(element instanceof StackInstruction))
                .limit(3)
                .toList();
        return before.size() == 3
                && before.getFirst() instanceof Instruction step
                && STEPS.contains(step.opcode())
                && before.getLast() instanceof FieldInstruction load
                && nameOf(load.field()).equals(field);
    }

    private static Optional<String> assigned(Site site) {
        return site.element() instanceof FieldInstruction access && access.opcode() == Opcode.PUTSTATIC
                ? Optional.of(nameOf(access.field()))
                : Optional.empty();
    }

    private static String nameOf(MemberRefEntry member) {
        return member.owner().asInternalName().replace('/', '.') + "."
                + member.name().stringValue();
    }
}
