package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.vatline.api.Failure;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Calls every JDK method that a program may use, in a deployed program, with the awkward operands of {@code
 * sweep-operands.txt}. A type that has none there takes the JDK's constants, and the results of calls that have returned. It prints each call that exhausted the heap or overran, and exits with 1 if there was one. Run it
 * on the test class path with {@code -Xmx256m}. Its arguments are a seed, the calls for each method, and a pattern for
 * the classes' names.
 */
public final class Sweep {
    private static final Duration LIMIT = Duration.ofMillis(30);
    private static final Duration OVERRUN = Duration.ofMillis(500);
    private static final int CALLS_IN_A_JAR = 1000;
    private static final ClassDesc CALLS = ClassDesc.of("app.Calls");
    private static final ClassDesc OPERANDS = ClassDesc.of("app.Operands");

    private static final int DERIVED_OPERANDS = 8;

    /** Or the reading of a static field. */
    private record Call(Class<?> owner, Member target, List<Call> operands) {
        Class<?> result() {
            return switch (target) {
                case Method method -> method.getReturnType();
                case Field field -> field.getType();
                default -> owner;
            };
        }

        @Override
        public String toString() {
            return owner.getSimpleName() + "." + target.getName()
                    + operands.stream().map(Call::toString).collect(Collectors.joining(", ", "(", ")"));
        }
    }

    private final Map<Class<?>, List<Call>> derived = new LinkedHashMap<>();
    private final Map<String, byte[]> files;
    private final Map<String, Integer> counts = new TreeMap<>();
    private long slowestNanos;

    private Sweep(String source) {
        files = Jars.classes(source);
    }

    public static void main(String[] arguments) throws Exception {
        try (InputStream source = Sweep.class.getResourceAsStream("/sweep-operands.txt")) {
            Sweep sweep = new Sweep(new String(source.readAllBytes(), StandardCharsets.UTF_8));
            sweep.runAll(new Random(Long.parseLong(arguments[0])), Integer.parseInt(arguments[1]), arguments[2]);
            System.out.println(sweep.counts + "; the slowest took " + sweep.slowestNanos / 1_000_000 + " ms");
            System.exit(sweep.counts.containsKey("escaped") ? 1 : 0);
        }
    }

    private void runAll(Random random, int callsEach, String classNames) throws Exception {
        Class<?> operands = LoadedProgram.load(Jars.zip(files))
                .durableClass("app.App")
                .getClassLoader()
                .loadClass("app.Operands");
        List<Call> suppliers = Stream.of(operands.getMethods())
                .filter(method -> Modifier.isStatic(method.getModifiers()))
                .sorted(Comparator.comparing(Method::getName))
                .map(method -> new Call(operands, method, List.of()))
                .toList();
        List<Call> left = new ArrayList<>();
        for (Class<?> owner : allowedClasses(classNames)) {
            allowedMembers(owner).forEach(target -> left.add(new Call(owner, target, List.of())));
            Stream.of(owner.getFields())
                    .filter(field -> Modifier.isStatic(field.getModifiers())
                            && AllowList.objection(SourceLines.nameOf(owner), field.getName()) == null
                            && AllowList.allowsClass(SourceLines.nameOf(field.getType())))
                    .forEach(field -> derive(new Call(owner, field, List.of())));
        }
        for (int before = -1; left.size() != before; ) {
            before = left.size();
            List<Call> calls = plan(left, suppliers, random, callsEach);
            counts.merge("methods", before - left.size(), Integer::sum);
            for (int from = 0; from < calls.size(); from += CALLS_IN_A_JAR) {
                run(calls.subList(from, Math.min(calls.size(), from + CALLS_IN_A_JAR)));
            }
        }
        counts.put("methods without operands", left.size());
        System.out.println("No operands for "
                + left.stream()
                        .collect(Collectors.groupingBy(
                                call -> call.owner.getName(), TreeMap::new, Collectors.counting())));
    }

    /** Takes the methods that now have operands out of {@code left}. */
    private List<Call> plan(List<Call> left, List<Call> suppliers, Random random, int callsEach) {
        Map<Class<?>, List<Call>> byType = new HashMap<>();
        Set<Call> calls = new LinkedHashSet<>();
        left.removeIf(method -> {
            List<List<Call>> choices = operandTypes(method.owner, (Executable) method.target).stream()
                    .map(type -> byType.computeIfAbsent(type, _ -> operandsOf(type, suppliers)))
                    .toList();
            boolean isCallable = choices.stream().noneMatch(List::isEmpty);
            for (int i = 0; isCallable && i < callsEach; i++) {
                List<Call> operands = choices.stream()
                        .map(some -> some.get(random.nextInt(some.size())))
                        .toList();
                calls.add(new Call(method.owner, method.target, operands));
            }
            return isCallable;
        });
        return List.copyOf(calls);
    }

    private List<Call> operandsOf(Class<?> type, List<Call> suppliers) {
        List<Call> given = suppliers.stream()
                .filter(call -> type.isAssignableFrom(call.result()))
                .toList();
        return given.isEmpty()
                ? derived.keySet().stream()
                        .filter(type::isAssignableFrom)
                        .flatMap(key -> derived.get(key).stream())
                        .toList()
                : given;
    }

    private void derive(Call call) {
        List<Call> known = derived.computeIfAbsent(call.result(), _ -> new ArrayList<>());
        if (known.size() < DERIVED_OPERANDS) {
            known.add(call);
        }
    }

    private void run(List<Call> calls) {
        files.put("app/Calls.class", write(calls));
        LoadedProgram program = LoadedProgram.load(Jars.zip(files));
        Bench bench = Jars.bench(program);
        long app = bench.create("app.App");
        program.limitProcessorTime(LIMIT);
        for (int index = 0; index < calls.size(); index++) {
            boolean isHeapFull = false;
            long startNanos = Meter.THREADS.getCurrentThreadCpuTime();
            String outcome = "returned";
            try {
                bench.ask(app, "run", index);
                derive(calls.get(index));
            } catch (Failure failure) {
                outcome = failure.type().equals("TurnAborted") ? "aborted" : "threw";
            } catch (OutOfMemoryError error) {
                // The JDK also throws this itself, for a size that no heap could hold.
                isHeapFull = String.valueOf(error.getMessage()).matches("Java heap space.*|GC overhead.*");
                outcome = "threw";
            }
            long nanos = Meter.THREADS.getCurrentThreadCpuTime() - startNanos;
            slowestNanos = Math.max(slowestNanos, nanos);
            if (isHeapFull || nanos > OVERRUN.toNanos()) {
                outcome = "escaped";
                System.out.println((isHeapFull ? "heap" : nanos / 1_000_000 + " ms") + ": " + calls.get(index));
            }
            counts.merge(outcome, 1, Integer::sum);
        }
    }

    private static List<Class<?>> allowedClasses(String classNames) throws IOException {
        Path root = FileSystems.getFileSystem(URI.create("jrt:/")).getPath("/modules/java.base");
        try (Stream<Path> all = Files.walk(root)) {
            return all.map(file -> root.relativize(file).toString().replace(".class", ""))
                    .filter(name -> AllowList.allowsClass(name)
                            && name.replace('/', '.').matches(classNames))
                    .sorted()
                    .<Class<?>>map(name -> Class.forName(Object.class.getModule(), name.replace('/', '.')))
                    .filter(type -> type != null && Modifier.isPublic(type.getModifiers()))
                    .toList();
        }
    }

    private static List<Executable> allowedMembers(Class<?> owner) {
        String name = SourceLines.nameOf(owner);
        Executable[] constructors =
                Modifier.isAbstract(owner.getModifiers()) ? new Executable[0] : owner.getConstructors();
        return Stream.concat(Stream.of(constructors), Stream.of(owner.getMethods()))
                .filter(member -> !member.isSynthetic()
                        && (member.getDeclaringClass() != Object.class || owner == Object.class)
                        && AllowList.objection(name, nameOf(member)) == null
                        && AllowList.objection(typeOf(member), _ -> false) == null
                        && !AllowList.isUnmeteredOverload(
                                name + "." + nameOf(member) + typeOf(member).descriptorString()))
                .sorted(Comparator.comparing(Executable::toString))
                .toList();
    }

    private static List<Class<?>> operandTypes(Class<?> owner, Executable target) {
        List<Class<?>> types = new ArrayList<>(List.of(target.getParameterTypes()));
        if (target instanceof Method && !Modifier.isStatic(target.getModifiers())) {
            types.addFirst(owner);
        }
        return types;
    }

    private static byte[] write(List<Call> calls) {
        MethodTypeDesc plain = MethodTypeDesc.of(CD_void);
        return ClassFile.of().build(CALLS, type -> {
            for (int index = 0; index < calls.size(); index++) {
                Call call = calls.get(index);
                type.withMethodBody("call" + index, plain, ClassFile.ACC_STATIC, code -> write(call, code));
            }
            type.withMethodBody("run", MethodTypeDesc.of(CD_void, CD_int), ClassFile.ACC_STATIC, code -> {
                List<SwitchCase> cases = IntStream.range(0, calls.size())
                        .mapToObj(index -> SwitchCase.of(index, code.newLabel()))
                        .toList();
                code.iload(0).tableswitch(cases.getFirst().target(), cases);
                cases.forEach(each -> code.labelBinding(each.target())
                        .invokestatic(CALLS, "call" + each.caseValue(), plain)
                        .return_());
            });
        });
    }

    /** The result is used up too, since a stream or a comparator does its work only then. */
    private static void write(Call call, CodeBuilder code) {
        push(call, code);
        if (!call.result().isPrimitive()) {
            code.invokestatic(OPERANDS, "use", MethodTypeDesc.ofDescriptor("(Ljava/lang/Object;)V"));
        }
        code.return_();
    }

    private static void push(Call call, CodeBuilder code) {
        ClassDesc owner = call.owner.describeConstable().orElseThrow();
        if (!(call.target instanceof Executable target)) {
            code.getstatic(
                    owner,
                    call.target.getName(),
                    call.result().describeConstable().orElseThrow());
            return;
        }
        boolean isConstructor = !(target instanceof Method);
        if (isConstructor) {
            code.new_(owner).dup();
        }
        call.operands.forEach(operand -> push(operand, code));
        Opcode opcode = isConstructor
                ? Opcode.INVOKESPECIAL
                : Modifier.isStatic(call.target.getModifiers())
                        ? Opcode.INVOKESTATIC
                        : call.owner.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
        code.invoke(opcode, owner, nameOf(target), typeOf(target), call.owner.isInterface());
    }

    private static String nameOf(Executable member) {
        return member instanceof Method ? member.getName() : "<init>";
    }

    private static MethodTypeDesc typeOf(Executable member) {
        Class<?> result = member instanceof Method method ? method.getReturnType() : void.class;
        return MethodType.methodType(result, member.getParameterTypes())
                .describeConstable()
                .orElseThrow();
    }
}
