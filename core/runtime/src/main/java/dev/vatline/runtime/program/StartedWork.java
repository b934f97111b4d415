package dev.vatline.runtime.program;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.runtime.bytecode.OwnCode;
import dev.vatline.runtime.program.CodeReach.Method;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.values.RemoteMethod;
import dev.vatline.values.RemoteType;
import dev.vatline.values.SavedNames;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The steps that one class's constructors and migrations save, the calls that they send and the objects that they make. */
final class StartedWork {
    /**
     * One kind of work.
     *
     * @param what in words such as {@code the step net}
     * @param guard empty if it is sure to be started once. Otherwise it differs if any code does that may decide how often.
     * @param mayRepeat whether that can be more than once
     */
    record Start(String what, String guard, boolean mayRepeat) {
        Start withAnotherGuard() {
            return guard.isEmpty() ? this : new Start(what, "not " + guard, mayRepeat);
        }
    }

    /** Comes before the saved name of a durable class, whose own constructor is judged by itself. */
    static final String NEW = "a new ";

    static final String STEP = "the step ";

    private final CodeReach code;
    private final List<RemoteType> steps;
    private final Class<?> type;
    private final Map<Method, Map<Start, Long>> counts = new HashMap<>();
    private final Set<Method> leadingToWork = new HashSet<>();
    private final Set<Method> entered = new HashSet<>();

    /** Of all the code that the present root can reach. */
    private String rootFingerprint = "";

    StartedWork(CodeReach code, Collection<ObjectType> types, Class<?> type) {
        this.code = code;
        this.type = type;
        steps = types.stream().flatMap(each -> Stream.ofNullable(each.steps())).toList();
    }

    /** The steps and calls that these can reach. */
    private Set<String> namesFrom(List<Method> roots) {
        return code.runBy(roots, type).stream()
                .flatMap(method -> code.instructions(method).stream())
                .flatMap(this::sentBy)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /**
     * For each kind of work, how many ways lead from a method to it.
     *
     * @param fingerprint of its {@link StartingCode}
     */
    Map<Start, Long> of(Method root, String fingerprint) {
        rootFingerprint = fingerprint;
        counts.clear();
        Map<Method, List<Method>> callers = new HashMap<>();
        Deque<Method> pending = new ArrayDeque<>();
        for (Method method : code.runBy(List.of(root), type)) {
            code.calledBy(code.instructions(method), method, type)
                    .forEach(callee -> callers.computeIfAbsent(callee, _ -> new ArrayList<>())
                            .add(method));
            if (code.instructions(method).stream()
                    .flatMap(this::startedBy)
                    .findAny()
                    .isPresent()) {
                pending.add(method);
            }
        }
        leadingToWork.clear();
        while (!pending.isEmpty()) {
            Method method = pending.remove();
            if (leadingToWork.add(method)) {
                pending.addAll(callers.getOrDefault(method, List.of()));
            }
        }
        return count(root);
    }

    /**
     * The class's steps that only its constructors and migrations can start, by the words for them. Each runs once in an object, and
     * so may never run again in an old one.
     */
    Map<String, Method> setUpSteps(ObjectType own) {
        if (own.steps() == null) {
            return Map.of();
        }
        Map<String, Method> found = new HashMap<>();
        List<Method> entries = new ArrayList<>();
        for (RemoteType remote : own.interfaces().values().stream()
                .map(each -> RemoteType.of(each, type))
                .toList()) {
            remote.methods().values().forEach(method -> entries.addAll(bodiesOf(method)));
        }
        own.steps()
                .methods()
                .forEach((name, method) -> bodiesOf(method).forEach(body -> {
                    entries.add(body);
                    found.put(STEP + name, body);
                }));
        found.keySet().removeAll(namesFrom(entries));
        return found;
    }

    private List<Method> bodiesOf(RemoteMethod declared) {
        return Arrays.stream(type.getMethods())
                .filter(method -> method.getName().equals(declared.javaName()) && !method.isBridge())
                .map(Method::of)
                .toList();
    }

    private Stream<String> startedBy(Instruction instruction) {
        return Stream.concat(sentBy(instruction), madeBy(instruction));
    }

    private Map<Start, Long> count(Method method) {
        Map<Start, Long> known = counts.get(method);
        if (known != null) {
            return known;
        } else if (entered.size() == Interpreter.MAX_DEPTH || !entered.add(method)) {
            return namesFrom(List.of(method)).stream()
                    .collect(Collectors.toMap(
                            what -> new Start(what, code.fingerprint(List.of(method)), true), _ -> 1L));
        }
        Map<Start, Long> all = new HashMap<>();
        Flow flow = code.flowOf(method);
        for (int index = 0; index < flow.size(); index++) {
            add(method, flow, index, all);
        }
        entered.remove(method);
        counts.put(method, all);
        return all;
    }

    private void add(Method method, Flow flow, int index, Map<Start, Long> all) {
        Instruction instruction = flow.at(index);
        Map<Start, Long> here = new HashMap<>();
        startedBy(instruction).forEach(what -> here.put(new Start(what, "", false), 1L));
        List<Method> targets = makesAnother(flow, index) ? List.of() : code.targets(instruction, method, type, false);
        targets.stream()
                .filter(leadingToWork::contains)
                .forEach(target -> count(target).forEach((start, count) -> here.merge(start, count, Long::sum)));
        if (here.isEmpty()) {
            return;
        }
        boolean repeats = flow.isInLoop(index) || isLooseFunction(flow, index);
        boolean isOnce = !repeats && targets.size() <= 1 && !flow.canSkip(index);
        Map<String, Set<String>> guards = new HashMap<>();
        Set<String> repeated = new HashSet<>();
        here.forEach((start, count) -> {
            if (isOnce && start.guard.isEmpty()) {
                all.merge(start, count, Long::sum);
                return;
            }
            if (repeats || start.mayRepeat || count > 1 || guards.containsKey(start.what)) {
                repeated.add(start.what);
            }
            guards.computeIfAbsent(start.what, _ -> new TreeSet<>()).add(start.guard + "*" + count);
        });
        guards.forEach((what, inner) -> {
            byte[] guard = (inner + rootFingerprint).getBytes(StandardCharsets.UTF_8);
            all.merge(new Start(what, Jar.digest(guard), repeated.contains(what)), 1L, Long::sum);
        });
    }

    /** Whether it makes a function that may be run any number of times. */
    private static boolean isLooseFunction(Flow flow, int index) {
        return flow.at(index) instanceof InvokeDynamicInstruction
                && !(flow.at(index + 1) instanceof InvokeInstruction call
                        && Set.of("schedule", "whenCut").contains(call.name().stringValue()));
    }

    /** Whether it calls the constructor of a new durable object, and not an ancestor's or another of its own. */
    private boolean makesAnother(Flow flow, int index) {
        return flow.at(index) instanceof InvokeInstruction call
                && Interpreter.isConstruction(call)
                && code.isDurable(call.owner().asInternalName())
                && IntStream.range(0, index)
                        .anyMatch(earlier -> flow.at(earlier) instanceof NewObjectInstruction made
                                && made.className().equals(call.owner()));
    }

    private Stream<String> madeBy(Instruction instruction) {
        return instruction instanceof NewObjectInstruction made
                        && code.isDurable(made.className().asInternalName())
                ? load(made.className().asInternalName(), type.getClassLoader())
                        .map(other -> NEW + SavedNames.ofClass(other))
                : Stream.empty();
    }

    private Stream<String> sentBy(Instruction instruction) {
        return OwnCode.called(instruction)
                .filter(OwnCode.Callee::isByInterface)
                .flatMap(callee ->
                        load(callee.owner(), type.getClassLoader()).flatMap(owner -> describe(owner, callee.name())));
    }

    /** Whether a call through this type counts as a step or a message. */
    boolean takesMessages(String owner) {
        return load(owner, type.getClassLoader())
                .anyMatch(loaded -> loaded.isInterface() && (hasSteps(loaded) || takesCalls(loaded)));
    }

    private boolean hasSteps(Class<?> owner) {
        return steps.stream().anyMatch(each -> owner.isAssignableFrom(each.type()));
    }

    private static boolean takesCalls(Class<?> owner) {
        return owner == Directory.class || (Remote.class.isAssignableFrom(owner) && owner != Promise.class);
    }

    private Stream<String> describe(Class<?> owner, String name) {
        boolean isStep = hasSteps(owner);
        return isStep || takesCalls(owner)
                ? Arrays.stream(owner.getMethods())
                        .filter(method -> method.getName().equals(name))
                        .map(method -> (isStep ? STEP : "the call ") + SavedNames.of(method, name))
                : Stream.empty();
    }

    /** Nothing if the class is missing. Code that uses one can only throw. */
    static Stream<Class<?>> load(String internalName, ClassLoader loader) {
        try {
            return Stream.of(Class.forName(internalName.replace('/', '.'), false, loader));
        } catch (ClassNotFoundException | LinkageError _) {
            return Stream.empty();
        }
    }
}
