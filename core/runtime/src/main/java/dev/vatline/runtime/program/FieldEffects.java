package dev.vatline.runtime.program;

import dev.vatline.api.Table;
import dev.vatline.runtime.bytecode.OwnCode;
import dev.vatline.runtime.bytecode.StackEffect;
import dev.vatline.runtime.program.CodeReach.Method;
import dev.vatline.values.Migrator;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a durable class's migrations and constructors do to the fields of their own object. */
final class FieldEffects {
    /** What a value may be. */
    private enum Kind {
        THE_OBJECT,
        /** A field's value, or something inside that. */
        FIELD,
        /** A function that fills a field whenever it runs. */
        FILLER,
        /** A constructor's parameter, or a part of it. */
        GIVEN,
        /** A constant that is not negative. */
        COUNTER,
        EMPTY,
        OTHER
    }

    private record Source(Kind kind, String field) {}

    private record Call(Method method, List<Set<Source>> arguments) {}

    /** @param unasked the fills that may happen outside any loop over a constructor's parameter */
    private record Summary(Set<String> facts, Set<Source> result, Set<String> unasked) {
        Summary(Set<String> facts, Set<Source> result) {
            this(facts, result, Set.of());
        }
    }

    private static final Set<Source> THE_OBJECT = only(Kind.THE_OBJECT, "");
    private static final Set<Source> GIVEN = only(Kind.GIVEN, "");
    private static final Set<Source> COUNTER = only(Kind.COUNTER, "");
    private static final Set<Source> EMPTY = only(Kind.EMPTY, "");
    private static final Set<Source> OTHER = only(Kind.OTHER, "");

    /** Made from a parameter, and maybe more. So it need not be empty when that is. */
    private static final Set<Source> DERIVED = Set.of(new Source(Kind.GIVEN, ""), new Source(Kind.OTHER, ""));

    private static final Summary NOTHING = new Summary(Set.of(), OTHER);

    /** A fact is one of these, and a field's name. */
    private static final String ASSIGNED = "=";

    private static final String FILLED = "+";

    /** The calls that put something into their first operand. One that is missing here only costs a refusal. */
    private static final Pattern FILLING = Pattern.compile("""
              java/util/\\w+\\.(add|compute|fill|merge|offer|push|put|set)\\w*
            | dev/vatline/api/(Table\\.(put|update) | Feed\\.append)
            """, Pattern.COMMENTS);

    /** Those that return it, or a part of it. */
    private static final Pattern OPENING =
            Pattern.compile("java/util/\\w+\\.(compute\\w*|get|orElseThrow|requireNonNull)");

    /** Those that return no more than is in it. One that is missing here only costs a refusal. */
    private static final Pattern VIEWING = Pattern.compile("""
              java/util/[\\w$]+\\.(copyOf|entrySet|get|getKey|getValue|hasNext|iterator|keySet|next|reversed|size|stream|values)
            | java/util/stream/Stream\\.(distinct|filter|map|sorted|toList)
            """, Pattern.COMMENTS);

    private final CodeReach code;
    private final Class<?> type;
    private final boolean countsLoops;
    private final Map<Call, Summary> summaries = new HashMap<>();
    private final Set<String> setUnasked = new HashSet<>();
    private boolean fillsParameter;
    private int depth;

    private FieldEffects(CodeReach code, Class<?> type, boolean countsLoops) {
        this.countsLoops = countsLoops;
        this.code = code;
        this.type = type;
    }

    /**
     * Whether a migration assigns or fills a field on every path. A loop may have no round, so it counts only if the
     * constructors fill the field in nothing but loops over their parameters.
     */
    static Predicate<Field> givenBy(Migrator migration, CodeReach code, Class<?> type) {
        Method method = Method.of(migration.method());
        FieldEffects certain = new FieldEffects(code, type, false);
        Set<String> facts = new HashSet<>(new FieldEffects(code, type, true).of(method, List.of(THE_OBJECT)).facts);
        Set<String> unasked = certain.ofAllConstructors();
        facts.removeIf(fact -> certain.fillsParameter || unasked.contains(fact));
        facts.addAll(certain.of(method, List.of(THE_OBJECT)).facts);
        return field -> facts.contains(FILLED + field.getName())
                || (field.getType() != Table.class && facts.contains(ASSIGNED + field.getName()));
    }

    /** The fields to which a constructor may assign something that is neither empty nor made from its parameters. */
    static Set<String> setWithoutParameters(CodeReach code, Class<?> type) {
        FieldEffects effects = new FieldEffects(code, type, true);
        var _ = effects.ofAllConstructors();
        return effects.setUnasked;
    }

    /** The fills that one of them may make unasked. */
    private Set<String> ofAllConstructors() {
        Set<String> fills = new HashSet<>();
        for (Method constructor : code.methodsOf(SourceLines.nameOf(type), ConstantDescs.INIT_NAME::equals)) {
            int slots = StackEffect.slotsOf(
                    MethodTypeDesc.ofDescriptor(constructor.descriptor()).parameterList());
            List<Set<Source>> arguments = new ArrayList<>(Collections.nCopies(slots, GIVEN));
            arguments.addFirst(THE_OBJECT);
            fills.addAll(of(constructor, arguments).unasked);
        }
        return fills;
    }

    private Summary of(Method method, List<Set<Source>> arguments) {
        Call call = new Call(method, List.copyOf(arguments));
        Summary known = depth == Interpreter.MAX_DEPTH ? NOTHING : summaries.putIfAbsent(call, NOTHING);
        if (known != null) {
            return known;
        }
        depth++;
        Summary summary = new Run(method).summarize(arguments);
        depth--;
        summaries.put(call, summary);
        return summary;
    }

    private static Set<Source> only(Kind kind, String field) {
        return Set.of(new Source(kind, field));
    }

    private final class Run extends Interpreter<Set<Source>> {
        private final Method method;

        /** By index: what each instruction may fill. */
        private final Map<Integer, Set<String>> fills = new HashMap<>();

        Run(Method method) {
            super(code.flowOf(method), OTHER);
            this.method = method;
        }

        Summary summarize(List<Set<Source>> arguments) {
            Map<Integer, Set<String>> granted = Map.of();
            run(arguments, granted);
            while (countsLoops && !filledByLoops().equals(granted)) {
                granted = filledByLoops();
                run(arguments, granted);
            }
            return new Summary(
                    returns()
                            .map(index -> frameAt(index).facts())
                            .reduce(Interpreter::common)
                            .orElse(Set.of()),
                    result(),
                    fills.entrySet().stream()
                            .filter(each -> !isInLoopOverGiven(each.getKey()))
                            .flatMap(each -> each.getValue().stream())
                            .collect(Collectors.toSet()));
        }

        /** A function is in the loop of the {@code forEach} that it is made for. */
        private boolean isInLoopOverGiven(int index) {
            if (flow.at(index) instanceof InvokeDynamicInstruction
                    && flow.at(index + 1) instanceof InvokeInstruction call
                    && call.name().stringValue().startsWith("forEach")
                    && operandsAt(index + 1).getFirst().equals(GIVEN)) {
                return true;
            }
            return frames.tailMap(index).keySet().stream()
                    .anyMatch(end -> flow.successors(end).stream()
                            .anyMatch(start -> start <= index && isEndedByGiven(start, index, end)));
        }

        /** Whether a loop's first way out comes before an instruction, and is taken if a parameter is empty. */
        private boolean isEndedByGiven(int start, int before, int end) {
            return frames.subMap(start, before).keySet().stream()
                    .filter(index -> flow.successors(index).stream().anyMatch(next -> next > end || next < start))
                    .limit(1)
                    .anyMatch(exit -> switch (flow.at(exit).opcode()) {
                        case IFEQ, IFGE -> operandsAt(exit).contains(GIVEN);
                        case IF_ICMPGE -> countsUpToGiven(operandsAt(exit));
                        default -> false;
                    });
        }

        private static boolean countsUpToGiven(List<Set<Source>> compared) {
            return compared.getFirst().containsAll(COUNTER)
                    && compared.getLast().equals(GIVEN);
        }

        private void mayFill(int index, Set<String> facts) {
            facts.forEach(
                    fact -> fills.computeIfAbsent(index, _ -> new HashSet<>()).add(fact));
        }

        /** By the start of each loop: what is filled by the end of every round. */
        private Map<Integer, Set<String>> filledByLoops() {
            Map<Integer, Set<String>> filled = new HashMap<>();
            frames.forEach((index, frame) -> flow.successors(index).stream()
                    .filter(start -> start <= index)
                    .forEach(start -> filled.merge(start, fillsIn(frame.facts()), Interpreter::common)));
            return filled;
        }

        @Override
        Set<Source> either(Set<Source> one, Set<Source> other) {
            return Stream.concat(one.stream(), other.stream()).collect(Collectors.toSet());
        }

        @Override
        Set<Source> apply(int index, List<Set<Source>> operands, Set<String> facts) {
            return switch (flow.at(index)) {
                case FieldInstruction access
                when access.opcode() == Opcode.GETFIELD ->
                    operands.getFirst().equals(THE_OBJECT)
                            ? only(Kind.FIELD, access.name().stringValue())
                            : operands.getFirst();
                case FieldInstruction access
                when access.opcode() == Opcode.PUTFIELD -> {
                    assign(access.name().stringValue(), operands.getFirst(), operands.getLast(), facts);
                    yield OTHER;
                }
                case ArrayStoreInstruction _ -> {
                    facts.addAll(filling(operands.getFirst()));
                    mayFill(index, filling(operands.getFirst()));
                    yield madeOf(operands);
                }
                case ArrayLoadInstruction _, TypeCheckInstruction _ -> operands.getFirst();
                case Instruction measure when isMeasure(measure) && operands.contains(GIVEN) -> GIVEN;
                case Instruction test when test.opcode() == Opcode.LCMP && countsUpToGiven(operands) -> GIVEN;
                case ConstantInstruction constant
                when constant.constantValue() instanceof Number number && number.longValue() >= 0 -> COUNTER;
                case ConstantInstruction constant when constant.opcode() == Opcode.ACONST_NULL -> EMPTY;
                case InvokeInstruction call -> {
                    Summary summary = call(call, operands);
                    facts.addAll(summary.facts);
                    mayFill(index, summary.unasked);
                    yield isConstruction(call) ? madeOf(operands) : summary.result;
                }
                case InvokeDynamicInstruction function -> {
                    Summary summary = call(function, operands);
                    mayFill(index, summary.unasked);
                    Set<Source> fillers = fillsIn(summary.facts).stream()
                            .map(fact -> new Source(Kind.FILLER, fact.substring(FILLED.length())))
                            .collect(Collectors.toSet());
                    yield fillers.isEmpty() ? madeOf(operands) : fillers;
                }
                default -> madeOf(operands);
            };
        }

        private static boolean isMeasure(Instruction step) {
            return Set.of(Opcode.ARRAYLENGTH, Opcode.I2L).contains(step.opcode());
        }

        private void assign(String field, Set<Source> owner, Set<Source> value, Set<String> facts) {
            if (owner.equals(THE_OBJECT)) {
                facts.add(ASSIGNED + field);
            }
            if (owner.containsAll(THE_OBJECT) && !value.containsAll(GIVEN) && !value.equals(EMPTY)) {
                setUnasked.add(field);
            }
        }

        /** Of a call, or of one run of a function with what it has captured. */
        private Summary call(Instruction call, List<Set<Source>> operands) {
            Set<Source> first = operands.isEmpty() ? OTHER : operands.getFirst();
            boolean isHandedAnything = operands.stream()
                    .flatMap(Set::stream)
                    .anyMatch(source -> source.kind != Kind.COUNTER && !DERIVED.contains(source));
            return code.targets(call, method, type, first.equals(THE_OBJECT)).stream()
                    .map(target -> isHandedAnything || isAccessor(target, operands)
                            ? of(target, operands)
                            : new Summary(Set.of(), madeOf(operands)))
                    .reduce((one, other) -> new Summary(
                            common(one.facts, other.facts),
                            either(one.result, other.result),
                            Stream.concat(one.unasked.stream(), other.unasked.stream())
                                    .collect(Collectors.toSet())))
                    .or(() -> OwnCode.called(call)
                            .findFirst()
                            .map(callee -> outside(callee.owner() + "." + callee.name(), first, operands)))
                    .orElse(NOTHING);
        }

        private boolean isAccessor(Method target, List<Set<Source>> operands) {
            return operands.contains(GIVEN) && of(target, operands).result.equals(GIVEN);
        }

        private Summary outside(String callee, Set<Source> first, List<Set<Source>> operands) {
            if (callee.startsWith("java/") && callee.endsWith(".forEach") && operands.size() == 2) {
                Set<Source> function = operands.getLast();
                return countsLoops && function.stream().allMatch(source -> source.kind == Kind.FILLER)
                        ? new Summary(
                                function.stream()
                                        .map(source -> FILLED + source.field)
                                        .collect(Collectors.toSet()),
                                OTHER)
                        : NOTHING;
            } else if (callee.equals("java/util/Optional.empty")
                    || (callee.equals("java/util/Optional.ofNullable") && first.equals(EMPTY))) {
                return new Summary(Set.of(), EMPTY);
            }
            Set<String> filled = FILLING.matcher(callee).matches() ? filling(first) : Set.of();
            fillsParameter |= FILLING.matcher(callee).matches() && first.equals(GIVEN);
            boolean addsAllGiven = callee.endsWith("All") && operands.contains(GIVEN);
            boolean isPart = (first.equals(GIVEN) && VIEWING.matcher(callee).matches())
                    || OPENING.matcher(callee).matches();
            return new Summary(filled, isPart ? first : madeOf(operands), addsAllGiven ? Set.of() : filled);
        }

        private static Set<String> filling(Set<Source> container) {
            Source source = container.iterator().next();
            return container.size() == 1 && source.kind == Kind.FIELD ? Set.of(FILLED + source.field) : Set.of();
        }

        private static Set<String> fillsIn(Set<String> facts) {
            return facts.stream().filter(fact -> fact.startsWith(FILLED)).collect(Collectors.toSet());
        }

        private static Set<Source> madeOf(List<Set<Source>> operands) {
            return operands.stream().anyMatch(operand -> operand.containsAll(GIVEN)) ? DERIVED : OTHER;
        }
    }
}
