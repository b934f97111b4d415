package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.vatline.runtime.bytecode.OwnCode;
import dev.vatline.runtime.bytecode.OwnCode.Callee;
import dev.vatline.runtime.program.CodeReach.Method;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.LoadableConstantEntry;
import java.lang.classfile.instruction.ConstantInstruction.LoadConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Executable;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The program's classes whose objects some {@link StartingCode} can get: as arguments, from fields, or by making them. Such a
 * class can steer that code in ways that no instruction names: the JDK calls its {@code compareTo}, or {@code instanceof} asks
 * for its supertypes.
 */
final class ObjectsAtHand {
    /** These need no class to be named, so they may list the constants of any enum at hand. */
    private static final Pattern LISTS_CONSTANTS = Pattern.compile(
            "java/util/EnumSet\\.(allOf|complementOf|range)|java/lang/(Class\\.getEnumConstants|Enum\\.valueOf)");

    /** These may ask whether an object has any supertype. */
    private static final Pattern ASKS_FOR_TYPES =
            Pattern.compile("java/lang/Class\\.(cast|isInstance|isAssignableFrom)");

    /** The descriptor of a method that can be given none of the program's objects. */
    private static final Pattern TAKES_ONLY_TEXT =
            Pattern.compile("\\((\\[*([ZBCSIJFD]|Ljava/(lang/(String|CharSequence)|math/\\w+|time/\\w+);))*\\).*");

    private static final Set<AccessFlag> CANNOT_BE_OVERRIDDEN =
            Set.of(AccessFlag.PRIVATE, AccessFlag.STATIC, AccessFlag.FINAL);

    private final CodeReach code;
    private final Libraries libraries;
    private final ClassLoader loader;
    private final Predicate<String> takesMessages;
    private final HeldTypes held;
    private final SortedSet<String> made = new TreeSet<>();
    private final SortedSet<String> listedEnums = new TreeSet<>();
    private final Set<String> askedFor = new HashSet<>();
    private final Set<Callee> calls = new HashSet<>();
    private final Set<String> givenObjects = new HashSet<>();
    private boolean listsConstants;
    private boolean asksForAnyType;
    private boolean isReflectedOn;

    ObjectsAtHand(
            CodeReach code,
            Libraries libraries,
            Class<?> type,
            Predicate<String> takesMessages,
            List<Executable> roots) {
        this.code = code;
        this.libraries = libraries;
        this.takesMessages = takesMessages;
        loader = type.getClassLoader();
        held = new HeldTypes(code, loader);
        made.add(SourceLines.nameOf(type));
        roots.forEach(root -> held.add(() -> Arrays.stream(root.getGenericParameterTypes())));
    }

    /** Takes note of more code that can run. */
    void meet(List<Instruction> instructions, List<String> caughtTypes) {
        askedFor.addAll(caughtTypes);
        for (Instruction instruction : instructions) {
            OwnCode.called(instruction).forEach(callee -> meetCall(callee, instruction));
            switch (instruction) {
                case FieldInstruction access when access.opcode() == Opcode.GETFIELD -> meetRead(access);
                case TypeCheckInstruction check -> askedFor.add(elementOf(check.type()));
                case NewReferenceArrayInstruction array -> askedFor.add(elementOf(array.componentType()));
                case LoadConstantInstruction constant
                when constant.constantEntry() instanceof ClassEntry literal -> meetLiteral(elementOf(literal));
                case InvokeDynamicInstruction dynamic -> {
                    for (LoadableConstantEntry label :
                            dynamic.invokedynamic().bootstrap().arguments()) {
                        if (label instanceof ClassEntry type) {
                            askedFor.add(elementOf(type));
                        }
                    }
                }
                default -> {}
            }
        }
    }

    private void meetCall(Callee callee, Instruction instruction) {
        String name = callee.owner() + "." + callee.name();
        listsConstants |= LISTS_CONSTANTS.matcher(name).matches();
        asksForAnyType |= ASKS_FOR_TYPES.matcher(name).matches();
        if (!callee.name().equals(INIT_NAME)) {
            calls.add(callee);
        } else if (code.has(callee.owner())) {
            made.add(callee.owner());
        }
        String library = code.ownerOutside(callee.owner());
        boolean isGivenObjects = !(instruction instanceof InvokeInstruction call)
                || code.has(callee.owner())
                || !TAKES_ONLY_TEXT.matcher(call.type().stringValue()).matches();
        if (isGivenObjects && libraries.has(library) && givenObjects.add(library)) {
            isReflectedOn = isReflectedOn || libraries.mayReflect(library);
        }
    }

    /** An enum's fields get their values in its static block. Those of other plain classes are held with their objects. */
    private void meetRead(FieldInstruction access) {
        String owner = access.owner().asInternalName();
        if (code.isEnum(owner)) {
            listedEnums.addAll(code.ancestry(owner));
        } else if (code.isDurable(owner)) {
            held.add(() -> Stream.of(code.ownField(access, loader)
                    .map(field -> field.getGenericType())
                    .orElse(Object.class)));
        }
    }

    /** Whoever is given a class can list its constants, or make its objects. */
    private void meetLiteral(String name) {
        askedFor.add(name);
        if (code.isEnum(name)) {
            listedEnums.add(name);
        }
        if (code.has(name)) {
            held.add(() -> StartedWork.load(name, loader).map(Type.class::cast));
        }
    }

    private static String elementOf(ClassEntry type) {
        return type.asInternalName().replaceFirst("^\\[+L(.*);$", "$1");
    }

    /** Whether a library may read any field, and call any method. */
    boolean isReflectedOn() {
        return isReflectedOn;
    }

    private SortedSet<String> classes() {
        SortedSet<String> all = new TreeSet<>(held.names());
        all.addAll(made);
        return all;
    }

    /** What may run on these objects, for the code that has been met so far. Its order is the same in every version. */
    List<Method> codeThatNoCallNames() {
        List<Method> methods = new ArrayList<>();
        listedEnums.forEach(name -> methods.add(Method.staticBlocks(name)));
        for (String name : classes()) {
            if (listsConstants && code.isEnum(name)) {
                methods.add(Method.staticBlocks(name));
            }
            Predicate<String> callable = isReflectedOn ? _ -> true : callableOn(name);
            code.ancestry(name).stream()
                    .flatMap(level -> code.methodsOf(level, callable).stream())
                    .filter(method -> code.flowOf(method).size() > 0)
                    .filter(method -> made.contains(name) || !isWrittenByTheCompiler(method))
                    .forEach(methods::add);
        }
        return methods;
    }

    /** The names that the code calls through any of its types, and those that the JDK or a library knows it to have. */
    private Predicate<String> callableOn(String name) {
        Set<String> names = new HashSet<>();
        for (Callee call : calls) {
            if (!call.isStatic() && code.ancestry(name).contains(call.owner()) && !takesMessages.test(call.owner())) {
                names.add(call.name());
            }
        }
        try {
            code.outsideTypesOf(name, loader).stream()
                    .filter(outside -> !takesMessages.test(SourceLines.nameOf(outside)))
                    .flatMap(ObjectsAtHand::overridableIn)
                    .forEach(names::add);
        } catch (LinkageError _) {
            // A library's method names a missing class, so its methods cannot be listed.
            return _ -> true;
        }
        return names::contains;
    }

    private static Stream<String> overridableIn(Class<?> type) {
        return Stream.concat(
                        Arrays.stream(type.getMethods()),
                        Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                                .flatMap(level -> Arrays.stream(level.getDeclaredMethods())))
                .filter(method -> Collections.disjoint(method.accessFlags(), CANNOT_BE_OVERRIDDEN))
                .map(method -> method.getName());
    }

    /** A record's own {@code equals}, {@code hashCode} and {@code toString} follow from its components, which are shapes. */
    private boolean isWrittenByTheCompiler(Method method) {
        return code.instructions(method).stream()
                .anyMatch(each -> each instanceof InvokeDynamicInstruction dynamic
                        && dynamic.bootstrapMethod().owner().displayName().equals("ObjectMethods"));
    }

    /** One line for each fact about a class that a later version must keep. No line comes twice. */
    List<String> shapes() {
        List<String> shapes = new ArrayList<>();
        for (String name : classes()) {
            ClassModel model = code.modelOf(name);
            shapes.add(name + " is " + supertypesOf(name));
            if (isReflectedOn) {
                code.ancestry(name).forEach(level -> shapes.add(name + " has " + digestOf(code.modelOf(level))));
            }
            int ordinal = 0;
            for (FieldModel field : model.fields()) {
                if (field.flags().has(AccessFlag.ENUM)) {
                    shapes.add(name + "." + field.fieldName() + " = " + ordinal++);
                } else if (!field.flags().has(AccessFlag.STATIC)
                        && code.parentOutside(name).equals("java/lang/Record")) {
                    shapes.add(name + "." + field.fieldName() + field.fieldType());
                }
            }
        }
        return shapes;
    }

    /** The JDK and libraries can ask for their own types. The program's count only if its code asks for them. */
    private List<String> supertypesOf(String name) {
        return Stream.concat(
                        code.ancestry(name).stream()
                                .filter(each -> !each.equals(name) && (asksForAnyType || askedFor.contains(each))),
                        code.outsideTypesOf(name, loader).stream()
                                .filter(outside -> outside != Object.class && mayBeAskedFor(outside))
                                .map(SourceLines::nameOf))
                .sorted()
                .toList();
    }

    private boolean mayBeAskedFor(Class<?> outside) {
        return asksForAnyType
                || !takesMessages.test(SourceLines.nameOf(outside))
                || askedFor.stream()
                        .flatMap(name -> StartedWork.load(name, loader))
                        .anyMatch(asked -> asked.isAssignableFrom(outside));
    }

    /** Of all but its code, which counts by itself. */
    private static String digestOf(ClassModel model) {
        return Jar.digest(ClassFile.of(ClassFile.ConstantPoolSharingOption.NEW_POOL)
                .transformClass(
                        model,
                        ClassTransform.transformingMethods(MethodTransform.dropping(CodeModel.class::isInstance))));
    }
}
