package dev.vatline.runtime.program;

import dev.vatline.runtime.bytecode.StackEffect;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.*;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Follows a shared array or collection from the field that it was loaded from, along every path through one method, to
 * see that it is only read. Each slot that holds it, a view of it or a changeable part of it is marked with its
 * {@linkplain Constancy#openLevels open levels}.
 */
final class SharedValueFlow {
    static final int RISK = -1;

    private static final int MAX_STATES = 100_000;

    /** @param stack the top of the operand stack, from its lowest marked slot */
    private record State(int index, List<Integer> stack, Map<Integer, Integer> locals) {}

    /** The names of the methods that change a library's object, as a rule. */
    private static final Pattern CHANGING = Pattern.compile(
            "(?!appendTo)(accept|acquire|add|append|compareAndSet|configure|decrement|disable|enable|getAnd|increment|offer|put"
                    + "|register|remove|set|subtract|tryAcquire|update)([A-Z].*)?");

    private final List<CodeElement> code;
    private final boolean isOfLibrary;
    private final Map<Label, Integer> labels = new HashMap<>();
    private final List<ExceptionCatch> handlers = new ArrayList<>();
    private final Set<State> seen = new HashSet<>();
    private final Deque<State> pending = new ArrayDeque<>();

    private SharedValueFlow(List<CodeElement> code, boolean isOfLibrary) {
        this.code = code;
        this.isOfLibrary = isOfLibrary;
        for (int index = 0; index < code.size(); index++) {
            if (code.get(index) instanceof LabelTarget target) {
                labels.put(target.label(), index);
            } else if (code.get(index) instanceof ExceptionCatch handler) {
                handlers.add(handler);
            }
        }
    }

    /** A place where what {@code load} loads could be changed, or could leave the method. */
    static @Nullable Site firstRisk(Site load, int levels) {
        return new SharedValueFlow(load.code(), false).follow(load, levels);
    }

    /** A call that is made to change the library's object that {@code load} loads. */
    static @Nullable Site firstChange(Site load) {
        return new SharedValueFlow(load.code(), true).follow(load, 1);
    }

    private @Nullable Site follow(Site load, int levels) {
        reach(load.index() + 1, List.of(levels), Map.of());
        while (!pending.isEmpty()) {
            State state = pending.remove();
            if (seen.size() > MAX_STATES || !advance(state)) {
                return load.at(state.index);
            }
        }
        return null;
    }

    /** Returns false at a risk. */
    private boolean advance(State state) {
        if (!(code.get(state.index) instanceof Instruction instruction)) {
            reach(state.index + 1, state.stack, state.locals);
            return true;
        }
        StackEffect effect = StackEffect.of(instruction);
        List<Integer> stack = new ArrayList<>(Collections.nCopies(effect.taken(), 0));
        stack.addAll(state.stack);
        List<Integer> taken = stack.subList(stack.size() - effect.taken(), stack.size());
        Map<Integer, Integer> locals = new HashMap<>(state.locals);
        if (instruction.opcode() == Opcode.SWAP) {
            Collections.reverse(taken);
            reach(state.index + 1, stack, locals);
            return true;
        }
        int result = resultOf(instruction, taken, locals);
        if (isOfLibrary && instruction instanceof InvokeInstruction call) {
            result = isChange(call, taken, state.index) ? RISK : 0;
        } else if (isOfLibrary) {
            result = Math.max(0, result);
        }
        if (result == RISK) {
            return false;
        }
        taken.clear();
        stack.addAll(Collections.nCopies(effect.left(), result));
        for (ExceptionCatch handler : handlers) {
            if (indexOf(handler.tryStart()) <= state.index && state.index < indexOf(handler.tryEnd())) {
                reach(indexOf(handler.handler()), List.of(), state.locals);
            }
        }
        Jumps.targets(instruction).forEach(target -> reach(indexOf(target), stack, locals));
        if (Jumps.canFallThrough(instruction)) {
            reach(state.index + 1, stack, locals);
        }
        return true;
    }

    /** An immutable object's {@code add} returns another object, which its caller then uses. */
    private boolean isChange(InvokeInstruction call, List<Integer> taken, int index) {
        return call.opcode() != Opcode.INVOKESTATIC
                && taken.getFirst() > 0
                && CHANGING.matcher(call.name().stringValue()).matches()
                && (call.typeSymbol().returnType().isPrimitive()
                        || (code.get(index + 1) instanceof Instruction next && next.opcode() == Opcode.POP));
    }

    /** The mark of what an instruction leaves on the stack, or {@link #RISK}. */
    private static int resultOf(Instruction instruction, List<Integer> taken, Map<Integer, Integer> locals) {
        if (instruction instanceof LoadInstruction load) {
            return locals.getOrDefault(load.slot(), 0);
        } else if (instruction instanceof StoreInstruction store) {
            locals.compute(store.slot(), (_, _) -> taken.getFirst() == 0 ? null : taken.getFirst());
            return 0;
        } else if (taken.stream().allMatch(levels -> levels == 0)) {
            return 0;
        }
        return switch (instruction) {
            case ArrayLoadInstruction _ -> taken.getFirst() - 1;
            case InvokeInstruction call -> ReadingCalls.resultOf(call, taken);
            case InvokeDynamicInstruction call -> ReadingCalls.resultOf(call, taken);
            case Instruction copy
            when copy.opcode() == Opcode.DUP || copy.opcode() == Opcode.CHECKCAST -> taken.getFirst();
            case BranchInstruction _, OperatorInstruction _, TypeCheckInstruction _ -> 0;
            default -> instruction.opcode() == Opcode.POP ? 0 : RISK;
        };
    }

    private void reach(int index, List<Integer> stack, Map<Integer, Integer> locals) {
        State state =
                new State(index, stack.stream().dropWhile(levels -> levels == 0).toList(), locals);
        if (index < code.size() && !(state.stack.isEmpty() && locals.isEmpty()) && seen.add(state)) {
            pending.add(state);
        }
    }

    private int indexOf(Label label) {
        return Objects.requireNonNull(labels.get(label));
    }
}
