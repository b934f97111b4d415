package dev.vatline.runtime.program;

import dev.vatline.runtime.bytecode.OwnCode;
import dev.vatline.runtime.program.CodeReach.Method;
import dev.vatline.values.Migrator;
import dev.vatline.values.RecordShape;
import dev.vatline.values.Shape;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Whether a record's components mean the same in all its forms. A record can be shown or passed on without its class, and then
 * only its components' names say what it holds.
 */
final class FormNames {
    /** What is known of a value in a migration. */
    private sealed interface Known {}

    private enum Other implements Known {
        VALUE
    }

    /** The value of the old record's component that has this saved name. */
    private record Kept(String name) implements Known {}

    /** A record, by its components' names in Java. */
    private record Made(Map<String, Known> components) implements Known {}

    /** A kernel waits for the check, so code that goes further is taken to change every value. */
    private static final int MAX_CALLS = 200;

    private static final Set<Opcode> KEEPING_OPCODES = Set.of(Opcode.CHECKCAST, Opcode.I2L, Opcode.F2D);

    /** These give their first argument's value, perhaps as a wider type or in a copy. */
    private static final Pattern KEEPING = Pattern.compile("""
            java/lang/(Boolean|Byte|Short|Integer|Long|Float|Double|Character)\\.valueOf\\(.\\).*
            | java/lang/(Boolean\\.boolean|Character\\.char|(Byte|Short|Integer)\\.(int|long)|Long\\.long|(Float|Double)\\.double)Value.*
            | java/math/Big(Decimal|Integer)\\.(valueOf|<init>)\\([IJ]\\).*
            | java/util/(List|Set|Map)\\.copyOf.* | java/util/Optional\\.of.* | java/util/Objects\\.requireNonNull\\(.*
            | java/util/\\w+\\.<init>\\(Ljava/util/(Collection|Map);\\)V
            """, Pattern.COMMENTS);

    private static final Pattern CHANGING =
            Pattern.compile("(add|put|remove|replace|retain|compute|merge|set|poll|push|pop).*|clear|sort|reverse");

    private final CodeReach code;
    private final ClassLoader loader;
    private final Set<String> changedInPlace = new HashSet<>();
    private int calls;

    private FormNames(CodeReach code, ClassLoader loader) {
        this.code = code;
        this.loader = loader;
    }

    /** Whether the present form has a component that is not optional, and whose name no earlier form has. */
    static boolean hasANewName(RecordShape record) {
        Set<String> earlier = new HashSet<>();
        record.migrations().forEach(migration -> earlier.addAll(namesEverIn(migration.earlier(), new HashSet<>())));
        return earlier.isEmpty()
                || IntStream.range(0, record.components().size())
                        .anyMatch(i -> !(record.components().get(i) instanceof Shape.OptionalOf)
                                && !earlier.contains(record.record().names().get(i)));
    }

    /** The names that a migration's record shares with the present form, and whose values it may not pass straight through. */
    static Set<String> changedBy(Migrator migration, RecordShape record, CodeReach code) {
        Set<String> shared = new TreeSet<>(namesEverIn(migration.earlier(), new HashSet<>()));
        shared.retainAll(record.record().names());
        if (shared.isEmpty() || !(migration.earlier() instanceof RecordShape earlier)) {
            return shared;
        }
        Map<String, Known> given = new HashMap<>();
        RecordComponent[] old = earlier.type().getRecordComponents();
        for (int i = 0; i < old.length; i++) {
            given.put(old[i].getName(), new Kept(earlier.record().names().get(i)));
        }
        FormNames reader = new FormNames(code, record.type().getClassLoader());
        if (reader.resultOf(Method.of(migration.method()), List.of(new Made(given))) instanceof Made made) {
            RecordComponent[] present = record.type().getRecordComponents();
            for (int i = 0; i < present.length; i++) {
                String name = record.record().names().get(i);
                if (new Kept(name).equals(made.components.get(present[i].getName()))
                        && !reader.changedInPlace.contains(name)) {
                    shared.remove(name);
                }
            }
        }
        return shared;
    }

    /** What a migration takes may have migrations of its own. */
    private static Set<String> namesEverIn(Shape shape, Set<Class<?>> seen) {
        Set<String> names = new HashSet<>();
        if (shape instanceof RecordShape record && seen.add(record.type())) {
            names.addAll(record.record().names());
            record.migrations().forEach(migration -> names.addAll(namesEverIn(migration.earlier(), seen)));
        }
        return names;
    }

    private Known resultOf(Method method, List<Known> arguments) {
        if (++calls > MAX_CALLS || code.flowOf(method).size() == 0) {
            return Other.VALUE;
        }
        Run run = new Run(method);
        run.run(arguments, Map.of());
        return run.result();
    }

    private final class Run extends Interpreter<Known> {
        private final Method method;

        Run(Method method) {
            super(code.flowOf(method), Other.VALUE);
            this.method = method;
        }

        @Override
        Known either(Known one, Known other) {
            if (one instanceof Made some && other instanceof Made others) {
                Map<String, Known> common = new HashMap<>(some.components);
                common.replaceAll((name, value) -> either(value, others.components.getOrDefault(name, Other.VALUE)));
                return new Made(common);
            }
            return one.equals(other) ? one : Other.VALUE;
        }

        @Override
        Known apply(int index, List<Known> operands, Set<String> facts) {
            Instruction instruction = flow.at(index);
            return switch (instruction) {
                case FieldInstruction access
                when access.opcode() == Opcode.GETFIELD && operands.getFirst() instanceof Made record ->
                    record.components.getOrDefault(access.name().stringValue(), Other.VALUE);
                case InvokeInstruction call -> call(call, operands);
                default -> KEEPING_OPCODES.contains(instruction.opcode()) ? operands.getFirst() : Other.VALUE;
            };
        }

        private Known call(InvokeInstruction call, List<Known> operands) {
            OwnCode.Callee callee = OwnCode.called(call).findFirst().orElseThrow();
            List<Known> given = isConstruction(call) ? operands.subList(1, operands.size()) : operands;
            if (!code.has(callee.owner())) {
                if (!given.isEmpty()
                        && given.getFirst() instanceof Kept(String name)
                        && callee.owner().startsWith("java/util/")
                        && CHANGING.matcher(callee.name()).matches()) {
                    changedInPlace.add(name);
                }
                return KEEPING.matcher(callee.owner() + "." + callee.name() + call.type())
                                .matches()
                        ? given.getFirst()
                        : Other.VALUE;
            } else if (isConstruction(call)) {
                return recordMadeBy(call).map(type -> made(type, given)).orElse(Other.VALUE);
            }
            return code.targets(call, method, Object.class, false).stream()
                    .map(target -> resultOf(target, operands))
                    .reduce(this::either)
                    .orElse(Other.VALUE);
        }

        private Optional<Class<?>> recordMadeBy(InvokeInstruction call) {
            return StartedWork.load(call.owner().asInternalName(), loader)
                    .filter(type -> type.isRecord()
                            && call.type().equalsString(Method.canonical(type).descriptor()))
                    .findFirst();
        }

        private static Known made(Class<?> type, List<Known> slots) {
            Map<String, Known> components = new HashMap<>();
            int slot = 0;
            for (RecordComponent component : type.getRecordComponents()) {
                components.put(component.getName(), slots.get(slot));
                slot += TypeKind.from(component.getType()).slotSize();
            }
            return new Made(components);
        }
    }
}
