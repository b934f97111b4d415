package dev.vatline.runtime.program;

import dev.vatline.runtime.bytecode.Dependence;
import dev.vatline.runtime.bytecode.OwnCode;
import dev.vatline.runtime.bytecode.StackEffect;
import dev.vatline.runtime.program.CodeReach.Method;
import dev.vatline.values.Migrator;
import dev.vatline.values.RecordShape;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What a record's constructor and migrations make of an old record. They run each time that it is read, so they must accept
 * it, and give the same each time.
 */
final class RecordCode {
    private enum Special {
        UNKNOWN,
        NULL,
        /** An {@code Optional}, a collection or a stream with nothing in it. */
        EMPTY
    }

    /**
     * What is known of a value.
     *
     * @param value a constant, or a {@link Special}
     * @param isDerived whether the absent component has a part in it
     * @param varies whether a clock or chance has
     */
    private record Known(Object value, boolean isDerived, boolean varies) {
        static Known from(Object value, List<Known> operands) {
            return new Known(
                    value,
                    operands.stream().anyMatch(Known::isDerived),
                    operands.stream().anyMatch(Known::varies));
        }
    }

    /** What a method may do. */
    enum Risk {
        /** Throw because of the absent component. */
        REFUSES,
        /** Read a clock or draw a number. */
        ASKS,
        /** Take one way or another by it. */
        CHOOSES,
        /** Give the absent component a value that depends on one. */
        VARIES
    }

    /** @param filling empty if the component is left as it is, and otherwise a fingerprint of the code that changes it */
    record Absence(Set<Risk> risks, String filling) {
        static final Absence HARMLESS = new Absence(Set.of(), "");
    }

    private record Call(Method method, List<Known> arguments) {}

    private record Summary(Known result, Set<Risk> risks) {}

    /** A kernel waits for the check, so code that goes further is taken to run every risk. */
    private static final int MAX_CALLS = 200;

    private static final Known UNKNOWN = new Known(Special.UNKNOWN, false, false);

    private static final Pattern BY_CHANCE = Pattern.compile(
            "java/.*(Random\\w*\\..*|\\.(random|randomUUID|shuffle))|.*\\.(globalId|newPromise|uniqueId)");

    /** These return their first operand, or the same value as another type. */
    private static final Pattern KEEPING = Pattern.compile(
            ".*\\.\\w*[nN]o[nt]Null(Parameter|ExpressionValue)?|java/(lang/(?!String)|math/)\\w+\\.(valueOf|\\w+Value)");

    /** These make nothing of nothing, and run no function on it. */
    private static final Pattern ON_NOTHING = Pattern.compile("""
            <init> | copyOf | distinct | entrySet | filter | find(Any|First) | flatMap | forEach | ifPresent | iterator | keySet
            | map(To\\w+)? | sort(ed)? | stream | toList | unmodifiable\\w+ | values
            """, Pattern.COMMENTS);

    private static final Set<String> TRUE_OF_NOTHING = Set.of("allMatch", "isEmpty", "noneMatch");
    private static final Set<String> ZERO_OF_NOTHING =
            AllowList.words("", "anyMatch contains containsKey containsValue count hasNext isPresent size sum");

    /** These refuse no value. */
    private static final Pattern TOTAL = Pattern.compile(
            "java/(lang/Math\\.(abs|clamp|max|min)|.*\\.(append|compare|compareTo|equals|ofNullable|or|orElseGet|valueOf)|util/Optional\\.of)");

    private final CodeReach code;
    private final String field;
    private final Map<Call, Summary> summaries = new HashMap<>();
    private final Set<Object> stored = new HashSet<>();
    private int depth;

    private RecordCode(CodeReach code, String field) {
        this.code = code;
        this.field = field;
    }

    /** Of the constructor, if one component is zero, null or empty. */
    static Absence without(RecordShape record, int absent, CodeReach code) {
        Method constructor = Method.canonical(record.type());
        if (record.record().isPlain() || code.modelOf(constructor).isEmpty()) {
            return Absence.HARMLESS;
        }
        Object zero = switch (record.components().get(absent).ofAbsent()) {
            case null -> Special.NULL;
            case Number _, Boolean _, Character _ -> 0;
            default -> Special.EMPTY;
        };
        RecordComponent[] components = record.type().getRecordComponents();
        List<Known> arguments = new ArrayList<>(List.of(UNKNOWN));
        for (int i = 0; i < components.length; i++) {
            arguments.addAll(Collections.nCopies(
                    TypeKind.from(components[i].getType()).slotSize(),
                    i == absent ? new Known(zero, true, false) : UNKNOWN));
        }
        RecordCode reader = new RecordCode(code, components[absent].getName());
        Set<Risk> risks = reader.of(constructor, arguments).risks;
        int slot = arguments.indexOf(new Known(zero, true, false));
        boolean isLeft = reader.stored.equals(Set.of(zero));
        if (!isLeft && risks.contains(Risk.CHOOSES)) {
            risks.add(Risk.VARIES);
        }
        return new Absence(risks, isLeft ? "" : Assignments.fingerprint(code, constructor, slot, reader.field));
    }

    static boolean asks(Migrator migration, CodeReach code) {
        Method method = Method.of(migration.method());
        return code.modelOf(method).isPresent()
                && new RecordCode(code, "").of(method, List.of()).risks.contains(Risk.ASKS);
    }

    private Summary of(Method method, List<Known> arguments) {
        Known result = Known.from(Special.UNKNOWN, arguments);
        if (depth == Interpreter.MAX_DEPTH || summaries.size() == MAX_CALLS) {
            return new Summary(result, EnumSet.allOf(Risk.class));
        }
        Call call = new Call(method, List.copyOf(arguments));
        Summary known = summaries.putIfAbsent(call, new Summary(result, Set.of()));
        if (known != null) {
            return known;
        }
        depth++;
        Summary summary = new Run(method).summarize(arguments);
        depth--;
        summaries.put(call, summary);
        return summary;
    }

    private final class Run extends Interpreter<Known> {
        private final Method method;
        private final Set<Risk> risks = EnumSet.noneOf(Risk.class);

        /** Where a test of the absent component leads. A constant there is the test's result. */
        private final Set<Integer> decided = new HashSet<>();

        Run(Method method) {
            super(code.flowOf(method), UNKNOWN);
            this.method = method;
        }

        Summary summarize(List<Known> arguments) {
            run(arguments, Map.of());
            frames.keySet().stream()
                    .filter(index -> flow.successors(index).size() > 1)
                    .forEach(this::judgeTest);
            return new Summary(result(), risks);
        }

        /** A test is against the absent component if it leads that to a throw which another value would avoid. */
        private void judgeTest(int index) {
            Known tested = Known.from(Special.UNKNOWN, operandsAt(index));
            if (!tested.isDerived && !tested.varies) {
                return;
            }
            List<Integer> sound = flow.successors(index).stream()
                    .filter(way -> !flow.isDoomed(way))
                    .toList();
            if (tested.varies && sound.size() > 1) {
                risks.add(Risk.CHOOSES);
            }
            for (int taken : tested.isDerived ? next(index, operandsAt(index)) : List.<Integer>of()) {
                if (sound.stream()
                        .anyMatch(other -> !sound.contains(taken)
                                || !flow.throwsFrom(other).containsAll(flow.throwsFrom(taken)))) {
                    risks.add(Risk.REFUSES);
                }
            }
        }

        @Override
        Known either(Known one, Known other) {
            if (one.value instanceof Integer && other.value instanceof Integer && one.isDerived != other.isDerived) {
                // Of a condition with several parts, only the absent component's is in question.
                return one.isDerived ? one : other;
            }
            return Known.from(one.value.equals(other.value) ? one.value : Special.UNKNOWN, List.of(one, other));
        }

        @Override
        List<Integer> next(int index, List<Known> operands) {
            List<Integer> all = flow.successors(index);
            if (all.size() < 2) {
                return all;
            }
            List<Integer> taken = jumps(flow.at(index).opcode(), operands)
                    .map(jumps -> List.of(jumps ? all.getFirst() : all.getLast()))
                    .orElse(all);
            if (operands.stream().anyMatch(Known::isDerived)) {
                decided.addAll(taken);
            }
            return taken;
        }

        @Override
        Known apply(int index, List<Known> operands, Set<String> facts) {
            Instruction instruction = flow.at(index);
            return switch (instruction) {
                case ConstantInstruction constant ->
                    new Known(
                            constant.opcode() == Opcode.ACONST_NULL ? Special.NULL : constant.constantValue(),
                            decided.contains(index)
                                    && Set.of(Opcode.ICONST_0, Opcode.ICONST_1).contains(constant.opcode()),
                            false);
                case ConvertInstruction _ -> operands.getFirst();
                case TypeCheckInstruction cast when cast.opcode() == Opcode.CHECKCAST -> operands.getFirst();
                case OperatorInstruction operator -> calculate(operator.opcode().name(), operands);
                case FieldInstruction access
                when access.opcode() == Opcode.PUTFIELD -> {
                    if (depth == 1 && access.name().equalsString(field)) {
                        stored.add(operands.getLast().value);
                        risks.addAll(operands.getLast().varies ? Set.of(Risk.VARIES) : Set.of());
                    }
                    yield UNKNOWN;
                }
                case InvokeInstruction _, InvokeDynamicInstruction _ -> call(index, operands);
                default -> Known.from(Special.UNKNOWN, operands);
            };
        }

        private Known calculate(String operator, List<Known> operands) {
            if (operator.matches("[IL](DIV|REM)") && operands.getLast().isDerived) {
                risks.add(Risk.REFUSES);
            }
            return Known.from(
                    operator.contains("CMP")
                            ? compare(operands.getFirst().value, operands.getLast().value)
                            : Special.UNKNOWN,
                    operands);
        }

        private Known call(int index, List<Known> operands) {
            Instruction call = flow.at(index);
            OwnCode.Callee callee = OwnCode.called(call).findFirst().orElse(null);
            List<Method> targets = code.targets(call, method, Object.class, false);
            List<Known> given = isConstruction(call) ? operands.subList(1, operands.size()) : operands;
            Known result = Known.from(Special.UNKNOWN, operands);
            if (callee != null
                    && (targets.isEmpty()
                            ? asks(call, callee, given)
                            : isConstruction(call) && code.isDurable(callee.owner()))) {
                risks.add(Risk.ASKS);
                return new Known(Special.UNKNOWN, result.isDerived, true);
            } else if (targets.isEmpty()) {
                return callee != null && call instanceof InvokeInstruction && !given.isEmpty()
                        ? Known.from(outside(index, callee, given), operands)
                        : result;
            }
            List<Summary> ran =
                    targets.stream().map(target -> of(target, operands)).toList();
            ran.forEach(summary -> risks.addAll(summary.risks));
            if (call instanceof InvokeInstruction && !isConstruction(call)) {
                return ran.stream().map(Summary::result).reduce(this::either).orElseThrow();
            }
            boolean asks = ran.stream().anyMatch(summary -> summary.risks.contains(Risk.ASKS));
            return new Known(Special.UNKNOWN, result.isDerived, result.varies || asks);
        }

        /** A library that makes a value out of constants may use a clock or chance, unless it is known not to. */
        private boolean asks(Instruction call, OwnCode.Callee callee, List<Known> given) {
            return Dependence.asksTheTime(call)
                    || BY_CHANCE.matcher(callee.owner() + "." + callee.name()).matches()
                    || (!TimelessCode.hidesNoClock(callee.owner())
                            && code.ancestry(callee.owner()).isEmpty()
                            && call instanceof InvokeInstruction
                            && (isConstruction(call) || StackEffect.of(call).left() > 0)
                            && given.stream().noneMatch(each -> each.isDerived || each.value == Special.UNKNOWN));
        }

        /** The result of a method that is not the program's. One that is not known here may refuse the absent component. */
        private Object outside(int index, OwnCode.Callee callee, List<Known> given) {
            String name = callee.name();
            String whole = callee.owner() + "." + name;
            Object first = given.getFirst().value;
            boolean isEmpty = first == Special.EMPTY;
            if (KEEPING.matcher(whole).matches()
                    || (isEmpty && ON_NOTHING.matcher(name).matches())) {
                return first;
            } else if (name.startsWith("requireNonNullElse")) {
                return first == Special.NULL ? Special.UNKNOWN : first;
            } else if (isEmpty && (TRUE_OF_NOTHING.contains(name) || ZERO_OF_NOTHING.contains(name))) {
                return TRUE_OF_NOTHING.contains(name) ? 1 : 0;
            } else if (isEmpty && name.equals("orElse")) {
                return given.getLast().value;
            } else if (first instanceof String text && name.equals("length")) {
                return text.length();
            }
            boolean isAssertion = name.matches("check(Argument|State)|isTrue|validState|verify");
            boolean mayRefuse = isAssertion
                    ? given.getFirst().isDerived && !first.equals(1)
                    : given.stream().anyMatch(Known::isDerived)
                            && !TOTAL.matcher(whole).matches();
            if (mayRefuse && !flow.isDoomed(index)) {
                risks.add(Risk.REFUSES);
            }
            return Special.UNKNOWN;
        }

        /** Whether a test jumps, if that is known. */
        private static Optional<Boolean> jumps(Opcode test, List<Known> operands) {
            Object first = operands.getFirst().value;
            if (test == Opcode.IFNULL || test == Opcode.IFNONNULL) {
                return first == Special.UNKNOWN
                        ? Optional.empty()
                        : Optional.of((first == Special.NULL) == (test == Opcode.IFNULL));
            }
            if (!(compare(first, operands.size() == 1 ? 0 : operands.getLast().value) instanceof Integer order)) {
                return Optional.empty();
            }
            return switch (test) {
                case IFEQ, IF_ICMPEQ -> Optional.of(order == 0);
                case IFNE, IF_ICMPNE -> Optional.of(order != 0);
                case IFLT, IF_ICMPLT -> Optional.of(order < 0);
                case IFLE, IF_ICMPLE -> Optional.of(order <= 0);
                case IFGT, IF_ICMPGT -> Optional.of(order > 0);
                case IFGE, IF_ICMPGE -> Optional.of(order >= 0);
                default -> Optional.empty();
            };
        }

        private static Object compare(Object one, Object other) {
            return one instanceof Number left && other instanceof Number right
                    ? Double.compare(left.doubleValue(), right.doubleValue())
                    : Special.UNKNOWN;
        }
    }
}
