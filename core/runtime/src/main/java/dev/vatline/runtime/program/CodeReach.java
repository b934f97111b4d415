package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.vatline.api.Durable;
import dev.vatline.runtime.bytecode.Constructors;
import dev.vatline.runtime.bytecode.Initializers;
import dev.vatline.runtime.bytecode.OwnCode;
import dev.vatline.values.SavedNames;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a program's methods do, together with all of its own code that they call. */
final class CodeReach {
    /** The fingerprint of a constructor that stores what it is given. */
    private static final String PLAIN = "plain";

    /** In place of a method's name, for an instance field's initializer. The descriptor is then the field's name. */
    private static final String INITIALIZER = "<field>";

    private static final Pattern SIMPLE_ACCESSOR =
            Pattern.compile("\\(\\)([ZBCSIJFD]|Ljava/(lang/String|(math|time)/\\w+);)");

    private static final String DURABLE = SourceLines.nameOf(Durable.class);

    /** The statement that initializes a static field counts as one: it has the field's name in place of a descriptor. */
    record Method(String owner, String name, String descriptor) {
        static Method of(Executable executable) {
            Class<?> result =
                    executable instanceof java.lang.reflect.Method method ? method.getReturnType() : void.class;
            return new Method(
                    SourceLines.nameOf(executable.getDeclaringClass()),
                    executable instanceof Constructor ? INIT_NAME : executable.getName(),
                    MethodType.methodType(result, executable.getParameterTypes())
                            .descriptorString());
        }

        static Method canonical(Class<?> record) {
            String descriptor = Arrays.stream(record.getRecordComponents())
                    .map(RecordComponent::getType)
                    .map(Class::descriptorString)
                    .collect(Collectors.joining("", "(", ")V"));
            return new Method(SourceLines.nameOf(record), INIT_NAME, descriptor);
        }

        static Method initializer(String owner, String field) {
            return new Method(owner, INITIALIZER, field);
        }

        static Method staticBlocks(String owner) {
            return new Method(owner, CLASS_INIT_NAME, "()V");
        }

        boolean isConstant() {
            return name.equals(CLASS_INIT_NAME) && !equals(staticBlocks(owner));
        }
    }

    private final Map<String, ClassModel> classes;
    private final Map<String, List<String>> ancestries = new HashMap<>();
    private final Map<ClassModel, Constructors> constructors = new HashMap<>();
    private final Map<List<String>, Map<Method, List<Method>>> callees = new HashMap<>();
    private final Map<String, List<String>> plainSubtypes = new HashMap<>();
    private final Map<Method, Optional<MethodModel>> models = new HashMap<>();
    private final Map<String, List<Class<?>>> outsideTypes = new HashMap<>();
    private final Map<Method, Flow> flows = new HashMap<>();

    CodeReach(Map<String, ClassModel> classes) {
        this.classes = classes;
    }

    /** Differs between versions if a record's constructor may make something else of the same components. */
    String fingerprintOfRecord(Class<?> type) {
        Method constructor = Method.canonical(type);
        List<Instruction> code = instructions(constructor);
        boolean mayChangeAnArray = hasArray(type) && code.stream().anyMatch(CodeReach::mayWriteToAnArray);
        return isPlain(code) && !mayChangeAnArray ? PLAIN : fingerprint(List.of(constructor));
    }

    /** Differs between versions if a method may do something else with its arguments, such as put them in other fields. */
    String fingerprintOfMethod(Method method, Class<?> type) {
        return fingerprint(
                List.of(method),
                lineage(SourceLines.nameOf(type)),
                (owner, member) -> member.startsWith("lambda$") ? "lambda" : owner + "." + member);
    }

    /** Differs between versions if a conversion's code does. */
    String fingerprintOfConversion(Class<?> type) {
        return fingerprint(methodsOf(SourceLines.nameOf(type), Set.of("save", "restore")::contains));
    }

    /** Differs between versions if a field's initializer may give another value. Empty if it has none. */
    Optional<String> fingerprintOfInitializer(Field field) {
        Method initializer = Method.initializer(SourceLines.nameOf(field.getDeclaringClass()), field.getName());
        List<Instruction> code = instructions(initializer);
        if (code.isEmpty()) {
            return Optional.empty();
        }
        ClassLoader loader = field.getDeclaringClass().getClassLoader();
        String read = code.stream()
                .flatMap(each -> each instanceof FieldInstruction access && access.opcode() == Opcode.GETFIELD
                        ? Stream.of(" " + savedName(access, loader))
                        : Stream.empty())
                .collect(Collectors.joining());
        return Literals.of(
                        code,
                        access -> ownField(access, loader)
                                .filter(Field::isEnumConstant)
                                .map(_ -> savedName(access, loader)))
                .or(() -> Optional.of(fingerprint(List.of(initializer)) + read));
    }

    private String savedName(FieldInstruction access, ClassLoader loader) {
        String name = access.name().stringValue();
        return ownField(access, loader).map(field -> SavedNames.of(field, name)).orElse(name);
    }

    /** The field that an instruction names, if one of the program's classes declares it. */
    Optional<Field> ownField(FieldInstruction access, ClassLoader loader) {
        for (String owner : lineage(access.owner().asInternalName())) {
            try {
                return Optional.of(Class.forName(owner.replace('/', '.'), false, loader)
                        .getDeclaredField(access.name().stringValue()));
            } catch (ReflectiveOperationException | LinkageError _) {
                // An ancestor may declare it.
            }
        }
        return Optional.empty();
    }

    /** Those of a class and its ancestors. */
    List<Method> constructorsOf(Class<?> type) {
        return lineage(SourceLines.nameOf(type)).stream()
                .flatMap(level -> methodsOf(level, INIT_NAME::equals).stream())
                .toList();
    }

    /** The methods that may run when these are called on an object of this class. */
    List<Method> runBy(List<Method> roots, Class<?> type) {
        return reach(roots, lineage(SourceLines.nameOf(type)), next -> !next.isConstant());
    }

    /** The fields that a durable class's constructors read, and through which they could change what is inside. */
    Set<String> readByConstructors(Class<?> type) {
        List<String> lineage = lineage(SourceLines.nameOf(type));
        Set<String> fields = new HashSet<>();
        for (Method method : runBy(constructorsOf(type), type)) {
            List<Instruction> code = instructions(method);
            for (int i = 0; i < code.size(); i++) {
                if (code.get(i) instanceof FieldInstruction access
                        && access.opcode() == Opcode.GETFIELD
                        && lineage.contains(access.owner().asInternalName())
                        && !getsASimpleComponent(code.get(i + 1))) {
                    fields.add(access.name().stringValue());
                }
            }
        }
        return fields;
    }

    /** Whether it calls a record's accessor, for something that cannot be changed. */
    private boolean getsASimpleComponent(Instruction instruction) {
        return instruction instanceof InvokeInstruction call
                && call.opcode() == Opcode.INVOKEVIRTUAL
                && SIMPLE_ACCESSOR.matcher(call.type().stringValue()).matches()
                && Stream.ofNullable(classes.get(call.owner().asInternalName()))
                        .flatMap(model -> model.fields().stream())
                        .anyMatch(field ->
                                field.fieldName().equalsString(call.name().stringValue()));
    }

    /**
     * The fields that a durable class's constructors set or fill by way of another class: an ancestor's constructor calls
     * an override, or a constructor hands the object to someone or writes {@code super.field}.
     * {@link Initializers} sees one class at a time.
     */
    Set<String> setByOthers(Class<?> type) {
        List<String> lineage = lineage(SourceLines.nameOf(type));
        Set<Method> crossed = new LinkedHashSet<>();
        Set<String> fields = new HashSet<>();
        for (String level : lineage) {
            for (Method own : reach(
                    methodsOf(level, INIT_NAME::equals),
                    lineage,
                    next -> next.owner.equals(level) && !next.isConstant())) {
                callees(own, lineage).filter(next -> !next.owner.equals(level)).forEach(crossed::add);
                changedIn(own, owner -> !owner.equals(level) && lineage.contains(owner))
                        .forEach(fields::add);
            }
        }
        fields.addAll(changedBy(List.copyOf(crossed), lineage));
        return fields;
    }

    private Set<String> changedBy(List<Method> roots, List<String> lineage) {
        Predicate<Method> isFollowed =
                next -> !next.isConstant() && !(next.name.equals(INIT_NAME) && lineage.contains(next.owner));
        return reach(roots.stream().filter(isFollowed).toList(), lineage, isFollowed).stream()
                .flatMap(method -> changedIn(method, lineage::contains))
                .collect(Collectors.toSet());
    }

    private Stream<String> changedIn(Method method, Predicate<String> isOwner) {
        return instructions(method).stream()
                .flatMap(instruction -> instruction instanceof FieldInstruction access
                                && isOwner.test(access.owner().asInternalName())
                                && Constructors.mayChange(access)
                        ? Stream.of(access.name().stringValue())
                        : Stream.empty());
    }

    /** A key's records cannot contain themselves. */
    private static boolean hasArray(Class<?> type) {
        return type.isArray()
                || (type.isRecord()
                        && Arrays.stream(type.getRecordComponents())
                                .map(RecordComponent::getType)
                                .anyMatch(CodeReach::hasArray));
    }

    private static boolean mayWriteToAnArray(Instruction instruction) {
        return instruction instanceof ArrayStoreInstruction
                || (instruction instanceof InvokeInstruction call
                        && !call.owner().asInternalName().equals("java/lang/Record"));
    }

    /** It may check its parameters, but each goes into its field unchanged. */
    private static boolean isPlain(List<Instruction> code) {
        Set<Integer> stored = new HashSet<>();
        for (int i = 0; i < code.size(); i++) {
            switch (code.get(i)) {
                case StoreInstruction store -> stored.add(store.slot());
                case IncrementInstruction increment -> stored.add(increment.slot());
                case FieldInstruction access
                when access.opcode() == Opcode.PUTFIELD -> {
                    if (i < 2
                            || !(code.get(i - 2) instanceof LoadInstruction)
                            || !(code.get(i - 1) instanceof LoadInstruction load)
                            || stored.contains(load.slot())) {
                        return false;
                    }
                }
                default -> {}
            }
        }
        return true;
    }

    /** It leaves out lines and the program's own names, so moving or renaming code does not change it. */
    String fingerprint(List<Method> roots) {
        return fingerprint(roots, List.of(), this::outsideName);
    }

    /** The same, of some instructions and some methods. */
    String fingerprint(List<Instruction> statement, List<Method> used) {
        return statement.stream().map(each -> describe(each, this::outsideName)).toList() + fingerprint(used);
    }

    private String outsideName(String owner, String member) {
        return classes.containsKey(owner) ? "own" : owner + "." + member;
    }

    /** @param naming gives the word for a class's member */
    private String fingerprint(List<Method> roots, List<String> lineage, BinaryOperator<String> naming) {
        String code = reach(roots, lineage, _ -> true).stream()
                .flatMap(method ->
                        Stream.concat(instructions(method).stream().map(each -> describe(each, naming)), jumps(method)))
                .collect(Collectors.joining(" "));
        return Jar.digest(code.getBytes(StandardCharsets.UTF_8)).substring(0, 16);
    }

    /** Where each of a method's jumps leads, counted in instructions. */
    private Stream<String> jumps(Method method) {
        Map<Label, Integer> places = new HashMap<>();
        List<Label> targets = new ArrayList<>();
        int place = 0;
        for (CodeElement element : elements(method)) {
            switch (element) {
                case LabelTarget target -> places.put(target.label(), place);
                case BranchInstruction branch -> targets.add(branch.target());
                case TableSwitchInstruction choice -> choice.cases().forEach(one -> targets.add(one.target()));
                case LookupSwitchInstruction choice -> choice.cases().forEach(one -> targets.add(one.target()));
                default -> {}
            }
            place += element instanceof Instruction ? 1 : 0;
        }
        return targets.stream().map(target -> "to" + places.get(target));
    }

    private static String describe(List<SwitchCase> cases) {
        return cases.stream().map(SwitchCase::caseValue).toList().toString();
    }

    private static String describe(Instruction instruction, BinaryOperator<String> naming) {
        return switch (instruction) {
            case ConstantInstruction constant -> "=" + constant.constantValue();
            case InvokeInstruction call ->
                naming.apply(call.owner().asInternalName(), call.name().stringValue());
            case FieldInstruction access ->
                naming.apply(access.owner().asInternalName(), access.name().stringValue());
            case InvokeDynamicInstruction dynamic ->
                dynamic.bootstrapArgs().stream()
                        .map(argument -> describeArgument(argument, naming))
                        .collect(Collectors.joining());
            case LoadInstruction load -> "load" + load.slot();
            case StoreInstruction store -> "store" + store.slot();
            case IncrementInstruction increment -> "add" + increment.constant() + "to" + increment.slot();
            case TableSwitchInstruction choice -> describe(choice.cases());
            case LookupSwitchInstruction choice -> describe(choice.cases());
            default -> instruction.opcode().name();
        };
    }

    private static String describeArgument(ConstantDesc argument, BinaryOperator<String> naming) {
        return switch (argument) {
            case String text -> text;
            case DirectMethodHandleDesc method ->
                naming.apply(OwnCode.calleeOf(method).owner(), method.methodName());
            default -> "";
        };
    }

    private List<Method> reach(List<Method> roots, List<String> lineage, Predicate<Method> follows) {
        List<Method> reached = new ArrayList<>(roots);
        Set<Method> seen = new HashSet<>(roots);
        for (int i = 0; i < reached.size(); i++) {
            callees(reached.get(i), lineage).filter(follows).filter(seen::add).forEach(reached::add);
        }
        return reached;
    }

    /** @param lineage of the object that is being constructed, if any */
    Stream<Method> callees(Method caller, List<String> lineage) {
        return callees
                .computeIfAbsent(lineage, _ -> new HashMap<>())
                .computeIfAbsent(caller, _ -> findCallees(instructions(caller), caller, lineage))
                .stream();
    }

    /** What some of a method's instructions call or read, while it works on an object of this class. */
    List<Method> calledBy(List<Instruction> part, Method caller, Class<?> type) {
        return findCallees(part, caller, lineage(SourceLines.nameOf(type)));
    }

    /**
     * The methods with code that an instruction may call, or make a function of.
     *
     * @param isOnTheObject whether its first operand is known to be the object of this class
     */
    List<Method> targets(Instruction instruction, Method caller, Class<?> type, boolean isOnTheObject) {
        List<Method> all = isOnTheObject
                        && instruction instanceof InvokeInstruction call
                        && call.opcode() == Opcode.INVOKEINTERFACE
                ? resolve(
                                ancestry(SourceLines.nameOf(type)),
                                call.name().stringValue(),
                                call.type().stringValue())
                        .stream()
                        .toList()
                : calledBy(List.of(instruction), caller, type);
        return all.stream()
                .distinct()
                .filter(method -> flowOf(method).size() > 0)
                .toList();
    }

    Flow flowOf(Method method) {
        return flows.computeIfAbsent(method, _ -> new Flow(elements(method)));
    }

    private List<Method> findCallees(List<Instruction> part, Method caller, List<String> lineage) {
        List<Method> called = new ArrayList<>();
        for (Instruction instruction : part) {
            if (instruction instanceof InvokeInstruction call) {
                receivers(call, caller, lineage)
                        .forEach(owners -> resolve(
                                        owners,
                                        call.name().stringValue(),
                                        call.type().stringValue())
                                .ifPresent(called::add));
            } else if (instruction instanceof FieldInstruction access && access.opcode() == Opcode.GETSTATIC) {
                ancestry(access.owner().asInternalName())
                        .forEach(owner -> called.add(
                                new Method(owner, CLASS_INIT_NAME, access.name().stringValue())));
            } else if (instruction instanceof NewObjectInstruction made && !lineage.isEmpty()) {
                called.addAll(callableFromOutside(made.className().asInternalName()));
            } else if (instruction instanceof InvokeDynamicInstruction lambda) {
                for (ConstantDesc argument : lambda.bootstrapArgs()) {
                    if (argument instanceof DirectMethodHandleDesc body) {
                        resolve(ancestry(OwnCode.calleeOf(body).owner()), body.methodName(), body.lookupDescriptor())
                                .ifPresent(called::add);
                    }
                }
            }
        }
        return called;
    }

    /** A call through a type that is not the program's cannot be followed, so making such an object counts as running it, as with a lambda. */
    private List<Method> callableFromOutside(String made) {
        if (!classes.containsKey(made) || isDurable(made)) {
            return List.of();
        }
        List<ClassModel> levels = ancestry(made).stream()
                .map(name -> Objects.requireNonNull(classes.get(name)))
                .toList();
        boolean hasOutsideType = !Set.of("java/lang/Object", "java/lang/Record").contains(parentOutside(made))
                || levels.stream()
                        .flatMap(level -> level.interfaces().stream())
                        .anyMatch(type -> !classes.containsKey(type.asInternalName()));
        return levels.stream()
                .filter(_ -> hasOutsideType)
                .flatMap(level -> level.methods().stream()
                        .filter(method -> method.flags().has(AccessFlag.PUBLIC)
                                || method.flags().has(AccessFlag.PROTECTED))
                        .filter(method -> !method.flags().has(AccessFlag.STATIC)
                                && !method.methodName().equalsString(INIT_NAME))
                        .map(method -> new Method(
                                level.thisClass().asInternalName(),
                                method.methodName().stringValue(),
                                method.methodType().stringValue())))
                .toList();
    }

    /** Where to look for a call's method, for each class that could receive it. A reference's call is only a message. */
    private Stream<List<String>> receivers(InvokeInstruction call, Method caller, List<String> lineage) {
        String owner = call.owner().asInternalName();
        boolean isInterface = call.opcode() == Opcode.INVOKEINTERFACE;
        if (!classes.containsKey(owner) || !(isInterface || call.opcode() == Opcode.INVOKEVIRTUAL)) {
            return Stream.of(ancestry(owner));
        }
        List<String> own = lineage.isEmpty() ? lineage : ancestry(lineage.getFirst());
        boolean isOnItself = own.contains(owner)
                && (!isInterface || (own.contains(caller.owner) && !lineage.contains(caller.owner)));
        Stream<List<String>> others = plainSubtypes
                .computeIfAbsent(
                        owner,
                        _ -> classes.keySet().stream()
                                .filter(name -> ancestry(name).contains(owner) && !isDurable(name))
                                .toList())
                .stream()
                .map(this::ancestry);
        return Stream.concat(Stream.of(isOnItself ? own : ancestry(owner)), others);
    }

    boolean has(String name) {
        return classes.containsKey(name);
    }

    boolean isEnum(String name) {
        return classes.containsKey(name) && parentOutside(name).equals("java/lang/Enum");
    }

    ClassModel modelOf(String name) {
        return Objects.requireNonNull(classes.get(name));
    }

    /** The program's classes that are of a type, which may be anyone's. It loads none of them. */
    List<String> subtypesOf(Class<?> type, ClassLoader loader) {
        String name = SourceLines.nameOf(type);
        return classes.keySet().stream()
                .filter(each -> ancestry(each).contains(name)
                        || outsideTypesOf(each, loader).stream().anyMatch(type::isAssignableFrom))
                .toList();
    }

    /** The nearest supertypes that are not the program's, of a class that is. */
    List<Class<?>> outsideTypesOf(String name, ClassLoader loader) {
        return outsideTypes.computeIfAbsent(
                name,
                _ -> ancestry(name).stream()
                        .map(this::modelOf)
                        .flatMap(level -> Stream.concat(level.superclass().stream(), level.interfaces().stream()))
                        .map(ClassEntry::asInternalName)
                        .filter(parent -> !has(parent))
                        .distinct()
                        .flatMap(parent -> StartedWork.load(parent, loader))
                        .toList());
    }

    boolean isDurable(String name) {
        return classes.containsKey(name) && parentOutside(name).equals(DURABLE);
    }

    /** The nearest ancestor that is not the program's, of a class that is. */
    String parentOutside(String name) {
        return Objects.requireNonNull(classes.get(lineage(name).getLast()))
                .superclass()
                .map(ClassEntry::asInternalName)
                .orElse("");
    }

    /** Whose member it is, if no class of the program's has it: a program's class may inherit a library's. */
    String ownerOutside(String name) {
        return has(name) ? parentOutside(name) : name;
    }

    /** Its {@link #lineage}, and then the program's interfaces that it has. */
    List<String> ancestry(String name) {
        return ancestries.computeIfAbsent(name, _ -> {
            List<String> all = lineage(name);
            for (int i = 0; i < all.size(); i++) {
                Objects.requireNonNull(classes.get(all.get(i))).interfaces().stream()
                        .map(ClassEntry::asInternalName)
                        .filter(type -> classes.containsKey(type) && !all.contains(type))
                        .forEach(all::add);
            }
            return all;
        });
    }

    Optional<Method> resolve(List<String> owners, String name, String descriptor) {
        return owners.stream()
                .map(owner -> new Method(owner, name, descriptor))
                .filter(method -> modelOf(method).isPresent())
                .findFirst();
    }

    /** The class and its ancestors, as far as they are the program's. In a jar that has yet to be loaded, they can form a ring. */
    private List<String> lineage(String name) {
        List<String> lineage = new ArrayList<>();
        for (ClassModel level = classes.get(name);
                level != null && !lineage.contains(level.thisClass().asInternalName());
                level = classes.get(
                        level.superclass().map(ClassEntry::asInternalName).orElse(""))) {
            lineage.add(level.thisClass().asInternalName());
        }
        return lineage;
    }

    List<Method> methodsOf(String owner, Predicate<String> name) {
        return modelsOf(owner)
                .map(method -> new Method(
                        owner,
                        method.methodName().stringValue(),
                        method.methodType().stringValue()))
                .filter(method -> name.test(method.name))
                .toList();
    }

    private Stream<MethodModel> modelsOf(String owner) {
        return Stream.ofNullable(classes.get(owner)).flatMap(model -> model.methods().stream());
    }

    Optional<MethodModel> modelOf(Method method) {
        return models.computeIfAbsent(
                method,
                _ -> modelsOf(method.owner)
                        .filter(model -> model.methodName().equalsString(method.name)
                                && model.methodType().equalsString(method.descriptor))
                        .findFirst());
    }

    List<Instruction> instructions(Method method) {
        if (method.name.equals(INITIALIZER)) {
            ClassModel model = classes.get(method.owner);
            return model == null
                    ? List.of()
                    : constructors.computeIfAbsent(model, Constructors::new).initializerOf(method.descriptor);
        } else if (!method.isConstant()) {
            return flowOf(method).instructions();
        }
        List<Instruction> all = Constructors.instructionsIn(elements(Method.staticBlocks(method.owner)));
        int start = 0;
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i) instanceof FieldInstruction access && access.opcode() == Opcode.PUTSTATIC) {
                if (access.name().equalsString(method.descriptor)) {
                    return all.subList(start, i);
                }
                start = i + 1;
            }
        }
        return List.of();
    }

    private List<CodeElement> elements(Method method) {
        return modelOf(method)
                .flatMap(MethodModel::code)
                .map(CodeModel::elementList)
                .orElse(List.of());
    }
}
