package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.vatline.runtime.bytecode.OwnCode;
import dev.vatline.runtime.program.CodeReach.Method;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.Executable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All the code that a class's constructors or migrations can reach. Any of it may decide how often their loops and branches run, so
 * nothing is left out but the first values of fields that none of it reads.
 */
final class StartingCode {
    private static final int FINGERPRINT_CHARS = 12;

    /** The JDK's ways to a jar's resources. */
    private static final Pattern FINDS_RESOURCES =
            Pattern.compile("java/.*\\.(get(System)?Resource.*|resources|getBundle)|java/util/ServiceLoader\\..*");

    /**
     * What may decide how often some code starts work.
     *
     * @param code differs between versions if the code does
     * @param shapes the supertypes, components and constants of the classes whose objects it can get. A version may add to them,
     *     since that only lets callers pass new values.
     */
    record Fingerprint(String code, List<String> shapes) {
        static final Fingerprint NONE = new Fingerprint("", List.of());

        boolean keepsTheShapesOf(Fingerprint earlier) {
            Set<String> had = Set.copyOf(earlier.shapes);
            return shapes.stream().filter(had::contains).toList().equals(earlier.shapes);
        }

        String text() {
            return digest(code + shapes);
        }
    }

    private final CodeReach code;
    private final Libraries libraries;
    private final Class<?> type;
    private final Predicate<String> takesMessages;

    /** @param takesMessages whether a call through this interface only sends a message or saves a step */
    StartingCode(CodeReach code, Libraries libraries, Class<?> type, Predicate<String> takesMessages) {
        this.code = code;
        this.libraries = libraries;
        this.type = type;
        this.takesMessages = takesMessages;
    }

    /** If the code calls a library or asks for a resource, all of those count too. */
    Fingerprint fingerprint(List<Executable> roots) {
        ObjectsAtHand all = objectsOf(roots);
        Set<String> named = reach(roots, all, code::instructions).stream()
                .flatMap(method -> code.instructions(method).stream())
                .flatMap(each -> each instanceof FieldInstruction access && access.opcode() == Opcode.GETFIELD
                        ? Stream.of(access.name().stringValue())
                        : Stream.empty())
                .collect(Collectors.toSet());
        Predicate<String> read = field -> all.isReflectedOn() || named.contains(field);
        StringBuilder words = new StringBuilder();
        boolean leavesTheCode = false;
        ObjectsAtHand objects = objectsOf(roots);
        List<Method> reached = reach(roots, objects, each -> instructionsAt(keptPlaces(each, read), each));
        for (Method method : reached) {
            Flow flow = code.flowOf(method);
            boolean isNamed = flow.size() > 0
                    && !method.name().startsWith("lambda$")
                    && !reached.subList(0, roots.size()).contains(method);
            words.append(isNamed ? method + "\n" : "");
            flow.caughtTypes().forEach(caught -> words.append(caught).append('\n'));
            for (int place : keptPlaces(method, read)) {
                words.append(describe(flow.at(place)));
                Stream.concat(flow.successors(place).stream(), flow.handlers(place).stream())
                        .forEach(next -> words.append(' ').append(next - place));
                words.append('\n');
                leavesTheCode |= leavesTheCode(flow.at(place));
            }
        }
        words.append(leavesTheCode ? libraries.fingerprint(code::has) : "");
        return new Fingerprint(digest(words.toString()), objects.shapes());
    }

    private static String digest(String words) {
        return Jar.digest(words.getBytes(StandardCharsets.UTF_8)).substring(0, FINGERPRINT_CHARS);
    }

    private ObjectsAtHand objectsOf(List<Executable> roots) {
        return new ObjectsAtHand(code, libraries, type, takesMessages, roots);
    }

    /** A static block can fill a constant after its assignment, so reading one reaches all of its class's. */
    private List<Method> reach(
            List<Executable> roots, ObjectsAtHand objects, Function<Method, List<Instruction>> instructions) {
        List<Method> reached = new ArrayList<>(roots.stream().map(Method::of).toList());
        Set<Method> seen = new HashSet<>(reached);
        for (int i = 0; i < reached.size(); i++) {
            List<Instruction> part = instructions.apply(reached.get(i));
            objects.meet(part, code.flowOf(reached.get(i)).caughtTypes());
            code.calledBy(part, reached.get(i), type).stream()
                    .map(callee -> callee.isConstant() ? Method.staticBlocks(callee.owner()) : callee)
                    .filter(seen::add)
                    .forEach(reached::add);
            if (i == reached.size() - 1) {
                objects.codeThatNoCallNames().stream().filter(seen::add).forEach(reached::add);
            }
        }
        return reached;
    }

    private List<Integer> keptPlaces(Method method, Predicate<String> read) {
        boolean makesAnObject = method.name().equals(INIT_NAME) && code.isDurable(method.owner());
        List<Integer> kept = new ArrayList<>();
        int place = 0;
        for (List<Instruction> statement : code.flowOf(method).statements()) {
            boolean isKept = !makesAnObject || !onlySetsAnUnreadField(statement, method, read);
            for (int end = place + statement.size(); place < end; place++) {
                if (isKept) {
                    kept.add(place);
                }
            }
        }
        return kept;
    }

    private List<Instruction> instructionsAt(List<Integer> places, Method method) {
        return places.stream().map(code.flowOf(method)::at).toList();
    }

    /** It can change nothing else if it runs none of the program's code, and is handed no object that anything else has. */
    private boolean onlySetsAnUnreadField(List<Instruction> statement, Method method, Predicate<String> read) {
        if (!(statement.getLast() instanceof FieldInstruction set)
                || set.opcode() != Opcode.PUTFIELD
                || read.test(set.name().stringValue())) {
            return false;
        }
        List<Instruction> value = statement.subList(0, statement.size() - 1);
        boolean isOneVariable = value.size() == 2 && value.stream().allMatch(LoadInstruction.class::isInstance);
        return isOneVariable
                || (code.calledBy(value, method, type).stream().allMatch(Method::isConstant)
                        && value.stream().noneMatch(StartingCode::touchesOtherState));
    }

    private static boolean touchesOtherState(Instruction instruction) {
        return switch (instruction) {
            case LoadInstruction load -> load.slot() > 0;
            case FieldInstruction access -> access.opcode() != Opcode.GETSTATIC;
            case StoreInstruction _, IncrementInstruction _ -> true;
            default -> false;
        };
    }

    private boolean leavesTheCode(Instruction instruction) {
        return instruction instanceof FieldInstruction access
                ? isOfALibrary(access.owner().asInternalName())
                : OwnCode.called(instruction)
                        .anyMatch(callee -> isOfALibrary(callee.owner())
                                || FINDS_RESOURCES
                                        .matcher(callee.owner() + "." + callee.name())
                                        .matches());
    }

    private boolean isOfALibrary(String name) {
        return libraries.has(code.ownerOutside(name));
    }

    /** It leaves out what a compiler may choose, such as an instruction's width or a lambda's number. */
    private static String describe(Instruction instruction) {
        return switch (instruction) {
            case ConstantInstruction constant -> describe(constant.constantValue());
            case InvokeInstruction call -> call.owner().asInternalName() + "." + call.name() + call.type();
            case FieldInstruction access -> access.opcode() + access.owner().asInternalName() + "." + access.name();
            case InvokeDynamicInstruction dynamic ->
                dynamic.name()
                        + dynamic.bootstrapArgs().stream()
                                .map(StartingCode::describe)
                                .collect(Collectors.joining(","));
            case NewObjectInstruction made -> "new " + made.className().asInternalName();
            case NewReferenceArrayInstruction made ->
                "new []" + made.componentType().asInternalName();
            case TypeCheckInstruction check -> check.opcode() + check.type().asInternalName();
            case LoadInstruction load -> "load " + load.slot();
            case StoreInstruction store -> "store " + store.slot();
            case IncrementInstruction increment -> "add " + increment.constant() + " to " + increment.slot();
            case TableSwitchInstruction choice -> describe(choice.cases());
            case LookupSwitchInstruction choice -> describe(choice.cases());
            default -> instruction.opcode().name();
        };
    }

    private static String describe(ConstantDesc constant) {
        if (constant instanceof DirectMethodHandleDesc method) {
            return method.methodName().startsWith("lambda$")
                    ? "lambda"
                    : method.owner().descriptorString() + method.methodName();
        }
        return constant.getClass().getSimpleName() + " " + constant;
    }

    private static String describe(List<SwitchCase> cases) {
        return cases.stream().map(SwitchCase::caseValue).toList().toString();
    }
}
