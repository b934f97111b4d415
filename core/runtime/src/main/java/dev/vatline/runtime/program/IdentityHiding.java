package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;

import dev.vatline.runtime.bytecode.Initializers;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one class so that it sees no identity hash, which would differ after a failover. Where it asks for a hash it
 * gets one of the {@link StableHashes}, and what it has the JDK print goes through {@link StableTexts}. The JDK's own
 * tables go on using identities, which {@link InsertionOrder} hides.
 */
final class IdentityHiding implements CodeTransform {
    private static final ClassDesc HASHES = ClassDesc.of(StableHashes.class.getName());
    private static final ClassDesc TEXTS = ClassDesc.of(StableTexts.class.getName());
    private static final ClassDesc OBJECTS = CD_Object.arrayType();

    /** The JDK's static methods that hash objects, and what is called in place of each. */
    private static final Map<String, String> HASHING = Map.of(
            "java/lang/System.identityHashCode", "ofIdentity",
            "java/util/Objects.hashCode", "of",
            "java/util/Objects.hash", "ofAll",
            "java/util/Arrays.hashCode", "ofAll",
            "java/util/Arrays.deepHashCode", "ofNested");

    /** Its methods that do nothing with their objects but print them. */
    private static final Pattern PRINTING = Pattern.compile("""
            java/( lang/(String\\.valueOf | StringBu(ffer|ilder)\\.(append|insert) | AssertionError\\.<init>)
                 | util/((Arrays|Objects)\\.toString | Arrays\\.deepToString)
                 | io/Print(Stream|Writer)\\.print(ln)? )
            """, Pattern.COMMENTS);

    private static final Set<String> FORMATTING = Set.of("format", "formatted", "printf");

    private final Rewriter jar;
    private final ClassModel model;

    private final @Nullable MethodModel method;

    IdentityHiding(Rewriter jar, ClassModel model) {
        this(jar, model, null);
    }

    private IdentityHiding(Rewriter jar, ClassModel model, @Nullable MethodModel method) {
        this.jar = jar;
        this.model = model;
        this.method = method;
    }

    /** For the code of one of the class's methods. */
    IdentityHiding in(MethodModel one) {
        return new IdentityHiding(jar, model, one);
    }

    /** Says so if the class is a record that has the compiler's hash, which the JDK's tables go on using. */
    void mark(ClassBuilder out) {
        boolean isGenerated = model.methods().stream()
                .filter(method -> method.methodName().equalsString("hashCode"))
                .flatMap(method -> method.code().stream().flatMap(CodeModel::elementStream))
                .anyMatch(element -> Metering.isOfRecord(element, "hashCode"));
        if (isGenerated) {
            Initializers.addMark(Author.GENERATED + "hashCode", out);
        }
    }

    @Override
    public void accept(CodeBuilder out, CodeElement element) {
        if (Metering.isOfRecord(element, "toString")) {
            text("ofRecord", out);
        } else if (element instanceof InvokeDynamicInstruction joining && Metering.isConcatenation(joining)) {
            concatenate(joining, out);
        } else if (!(element instanceof InvokeInstruction call)) {
            out.with(element);
        } else if (!replace(call, out)) {
            prepare(call, out);
            out.with(call);
        }
    }

    private boolean replace(InvokeInstruction call, CodeBuilder out) {
        String member = call.owner().asInternalName() + "." + call.name();
        boolean isOfSuper = call.opcode() == Opcode.INVOKESPECIAL;
        String hashing = HASHING.get(member);
        if (member.equals("java/util/Objects.toIdentityString")) {
            text("ofIdentity", out);
        } else if (isOfEveryObject(call, "toString", CD_String)
                && (!isOfSuper || reachesObject(call, Author.OF_TEXT))) {
            text(isOfSuper ? "ofObject" : "ofReceiver", out);
        } else if (isOfEveryObject(call, "hashCode", CD_int)
                && (!isOfSuper || reachesObject(call, Author.OF_HASH))
                && !jar.mustHashAsTheJdk(model)) {
            out.invokestatic(HASHES, isOfSuper ? "ofIdentity" : "ofReceiver", MethodTypeDesc.of(CD_int, CD_Object));
        } else if (hashing != null && isGeneral(call.typeSymbol().parameterType(0)) && !jar.mustHashAsTheJdk(model)) {
            out.invokestatic(HASHES, hashing, call.typeSymbol());
        } else if (((isOfEveryObject(call, "hashCode", CD_int) && !isOfSuper)
                        || "of".equals(hashing)
                        || "ofIdentity".equals(hashing)
                        || member.equals("java/util/Objects.hash"))
                && onlyMakesAHash()) {
            if ("ofAll".equals(hashing)) {
                out.invokestatic(ClassDesc.of("java.util.Arrays"), "asList", MethodTypeDesc.of(CD_List, OBJECTS));
            }
            out.aload(0)
                    .invokestatic(
                            HASHES,
                            "ofIdentity".equals(hashing) ? "ofIdentityIfAsked" : "ofPartIfAsked",
                            MethodTypeDesc.of(CD_int, CD_Object, CD_Object));
        } else {
            return false;
        }
        return true;
    }

    /** One that keeps its result would later give it to the JDK's tables too. */
    private boolean onlyMakesAHash() {
        return method != null
                && method.methodName().equalsString("hashCode")
                && !method.flags().has(AccessFlag.STATIC)
                && method.code().stream()
                        .flatMap(CodeModel::elementStream)
                        .noneMatch(element ->
                                element instanceof FieldInstruction field && field.opcode() == Opcode.PUTFIELD);
    }

    /** Puts stand-ins in the place of what a call is about to print. */
    private static void prepare(InvokeInstruction call, CodeBuilder out) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        List<ClassDesc> operands = Precaution.operandTypes(call);
        if (PRINTING.matcher(owner + "." + name).matches()) {
            String ofArrays = name.equals("deepToString") ? "printableLeaves" : "printableItems";
            makePrintable(call.typeSymbol().parameterList(), ofArrays, out);
        } else if (owner.startsWith("java/")
                && FORMATTING.contains(name)
                && operands.reversed().stream().limit(2).toList().equals(List.of(OBJECTS, CD_String))) {
            out.swap().dup_x1().invokestatic(TEXTS, "formattable", MethodTypeDesc.of(OBJECTS, OBJECTS, CD_String));
        }
    }

    private static void concatenate(InvokeDynamicInstruction joining, CodeBuilder out) {
        List<ClassDesc> parts = joining.typeSymbol().parameterList().stream()
                .map(type -> type.isPrimitive() || type.equals(CD_String) ? type : CD_Object)
                .toList();
        makePrintable(parts, "", out);
        out.invokedynamic(DynamicCallSiteDesc.of(
                joining.bootstrapMethod(),
                joining.name().stringValue(),
                MethodTypeDesc.of(joining.typeSymbol().returnType(), parts),
                joining.bootstrapArgs().toArray(ConstantDesc[]::new)));
    }

    private static void makePrintable(List<ClassDesc> types, String ofArrays, CodeBuilder out) {
        if (types.stream().noneMatch(IdentityHiding::isGeneral)) {
            return;
        }
        int[] slots = Operands.store(types, out);
        for (int i = 0; i < slots.length; i++) {
            ClassDesc type = types.get(i);
            out.loadLocal(TypeKind.from(type), slots[i]);
            if (isGeneral(type)) {
                out.invokestatic(TEXTS, type.isArray() ? ofArrays : "printable", MethodTypeDesc.of(type, type));
            }
        }
    }

    /** Whether a call of an ancestor's method runs {@code Object}'s. */
    private boolean reachesObject(InvokeInstruction call, ClassValue<Author> authors) {
        return Optional.ofNullable(jar.ownerOutside(call.method()))
                .flatMap(Rewriter::classOutside)
                .filter(type -> authors.get(type) == Author.NOBODY)
                .isPresent();
    }

    private static boolean isOfEveryObject(InvokeInstruction call, String name, ClassDesc result) {
        return call.opcode() != Opcode.INVOKESTATIC
                && call.name().equalsString(name)
                && call.typeSymbol().equals(MethodTypeDesc.of(result));
    }

    private static boolean isGeneral(ClassDesc type) {
        return type.equals(CD_Object) || type.equals(OBJECTS);
    }

    private static void text(String method, CodeBuilder out) {
        out.invokestatic(TEXTS, method, MethodTypeDesc.of(CD_String, CD_Object));
    }
}
