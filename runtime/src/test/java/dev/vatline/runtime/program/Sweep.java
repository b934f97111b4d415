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
 * sweep-operands.txt}. It prints each call that exhausted the heap or overran, and exits with 1 if there was one. Run it
 * on the test class path with {@code -Xmx256m}. Its arguments are a seed, the calls for each method, and a pattern for
 * the classes' names.
 */
public final class Sweep {
    private static final Duration LIMIT = Duration.ofMillis(30);
    private static final Duration OVERRUN = Duration.ofMillis(500);
    private static final int CALLS_IN_A_JAR = 1000;
    private static final ClassDesc CALLS = ClassDesc.of("app.Calls");
    private static final ClassDesc OPERANDS = ClassDesc.of("app.Operands");

    private record Call(Class<?> owner, Executable target, List<Method> operands) {
        @Override
        public String toString() {
            return owner.getName() + "." + target.getName()
                    + operands.stream().map(Method::getName).collect(Collectors.joining(", ", "(", ")"));
        }
    }

    private final Map<String, byte[]> files;
    private final Map<String, Integer> counts = new TreeMap<>();
    private long slowestNanos;

    private Sweep(String source) {
        files = Jars.classes(source);
    }

    public static void main(String[] arguments) throws Exception {
        try (InputStream source = Sweep.class.getResourceAsStream("/sweep-operands.txt")) {
            Sweep sweep = new Sweep(new String(source.readAllBytes(), StandardCharsets.UTF_8));
            List<Call> calls =
                    sweep.plan(new Random(Long.parseLong(arguments[0])), Integer.parseInt(arguments[1]), arguments[2]);
            for (int from = 0; from < calls.size(); from += CALLS_IN_A_JAR) {
                sweep.run(calls.subList(from, Math.min(calls.size(), from + CALLS_IN_A_JAR)));
            }
            System.out.println(sweep.counts + "; the slowest took " + sweep.slowestNanos / 1_000_000 + " ms");
            System.exit(sweep.counts.containsKey("escaped") ? 1 : 0);
        }
    }

    private List<Call> plan(Random random, int callsEach, String classNames) throws Exception {
        ClassLoader loader =
                LoadedProgram.load(Jars.zip(files)).durableClass("app.App").getClassLoader();
        List<Method> suppliers = Stream.of(loader.loadClass("app.Operands").getMethods())
                .filter(method -> Modifier.isStatic(method.getModifiers()))
                .sorted(Comparator.comparing(Method::getName))
                .toList();
        Set<Call> calls = new LinkedHashSet<>();
        for (Class<?> owner : allowedClasses(classNames)) {
            for (Executable target : allowedMembers(owner)) {
                List<List<Method>> choices = operandTypes(owner, target).stream()
                        .map(type -> suppliers.stream()
                                .filter(supplier -> type.isAssignableFrom(supplier.getReturnType()))
                                .toList())
                        .toList();
                boolean isCallable = choices.stream().noneMatch(List::isEmpty);
                counts.merge(isCallable ? "methods" : "methods without operands", 1, Integer::sum);
                for (int i = 0; isCallable && i < callsEach; i++) {
                    List<Method> operands = choices.stream()
                            .map(some -> some.get(random.nextInt(some.size())))
                            .toList();
                    calls.add(new Call(owner, target, operands));
                }
            }
        }
        return List.copyOf(calls);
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
        ClassDesc owner = call.owner.describeConstable().orElseThrow();
        boolean isConstructor = !(call.target instanceof Method);
        if (isConstructor) {
            code.new_(owner).dup();
        }
        call.operands.forEach(supplier -> code.invokestatic(OPERANDS, supplier.getName(), typeOf(supplier)));
        Opcode opcode = isConstructor
                ? Opcode.INVOKESPECIAL
                : Modifier.isStatic(call.target.getModifiers())
                        ? Opcode.INVOKESTATIC
                        : call.owner.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
        code.invoke(opcode, owner, nameOf(call.target), typeOf(call.target), call.owner.isInterface());
        if (isConstructor || !typeOf(call.target).returnType().isPrimitive()) {
            code.invokestatic(OPERANDS, "use", MethodTypeDesc.ofDescriptor("(Ljava/lang/Object;)V"));
        }
        code.return_();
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
