package dev.vatline.runtime.program;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ConstantDescs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Describes a simple first value in words that stay the same when its type is widened, as from 7 to {@code new BigDecimal(7)}. */
final class Literals {
    private static final Pattern WRAPPERS = Pattern.compile(
            "java/(lang/(Boolean|Byte|Short|Integer|Long|Float|Double)|math/Big\\w+|util/(Optional|\\w*(List|Set|Map|Deque)))");
    private static final Set<String> MAKERS = Set.of(ConstantDescs.INIT_NAME, "valueOf", "of", "empty");
    private static final Map<String, String> NUMBERS = Map.of("ZERO", "0", "ONE", "1", "TWO", "2", "TEN", "10");
    private static final String NULL = "null";

    private Literals() {}

    /**
     * Empty unless the code only wraps constants.
     *
     * @param enumConstant a field's saved name, if it is a constant of one of the program's enums
     */
    static Optional<String> of(List<Instruction> code, Function<FieldInstruction, Optional<String>> enumConstant) {
        List<String> constants = new ArrayList<>();
        for (Instruction instruction : code) {
            if (instruction instanceof ConstantInstruction constant) {
                constants.add(describe(constant));
            } else if (instruction instanceof FieldInstruction access
                    && access.owner().asInternalName().startsWith("java/math/Big")
                    && NUMBERS.containsKey(access.name().stringValue())) {
                constants.add(NUMBERS.get(access.name().stringValue()));
            } else if (instruction instanceof FieldInstruction access
                    && enumConstant.apply(access).isPresent()) {
                constants.add("=" + enumConstant.apply(access).orElseThrow());
            } else if (!onlyWraps(instruction)) {
                return Optional.empty();
            }
        }
        return Optional.of(String.join(" ", constants));
    }

    /** Of what a field with no initializer starts as. */
    static String ofDefault(@Nullable Object value) {
        return switch (value) {
            case null -> NULL;
            case Number _, Boolean _, Character _ -> "0";
            default -> "";
        };
    }

    private static String describe(ConstantInstruction constant) {
        if (constant.constantValue() instanceof Number number) {
            return number.doubleValue() == 0 ? "0" : number.toString();
        }
        return constant.opcode() == Opcode.ACONST_NULL
                ? NULL
                : Jar.digest(constant.constantValue().toString().getBytes(StandardCharsets.UTF_8));
    }

    private static boolean onlyWraps(Instruction instruction) {
        return switch (instruction) {
            case NewObjectInstruction made ->
                WRAPPERS.matcher(made.className().asInternalName()).matches();
            case InvokeInstruction call ->
                WRAPPERS.matcher(call.owner().asInternalName()).matches()
                        && MAKERS.contains(call.name().stringValue());
            default -> instruction.opcode() == Opcode.DUP;
        };
    }
}
