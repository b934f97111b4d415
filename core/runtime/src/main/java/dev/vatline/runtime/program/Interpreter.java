package dev.vatline.runtime.program;

import dev.vatline.runtime.bytecode.StackEffect;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows every path through one method, with what is known of each value in place of the value. It moves those between the
 * stack and the variables, and a subclass says what the other instructions make of them.
 *
 * @param <V> what is known of a value. A long or a double fills two slots with the same.
 */
abstract class Interpreter<V> {
    /** Calls are followed no deeper than this. */
    static final int MAX_DEPTH = 40;

    /**
     * What holds before an instruction.
     *
     * @param facts what has happened on every path to it
     */
    record Frame<V>(List<V> stack, Map<Integer, V> locals, Set<String> facts) {}

    final Flow flow;

    /** By index, for the instructions that can be reached. */
    final NavigableMap<Integer, Frame<V>> frames = new TreeMap<>();

    private final V unknown;
    private final TreeSet<Integer> pending = new TreeSet<>();

    Interpreter(Flow flow, V unknown) {
        this.flow = flow;
        this.unknown = unknown;
    }

    /** What is known of a value that is one or the other. Repeating it must soon change nothing. */
    abstract V either(V one, V other);

    /** What an instruction leaves on the stack, or makes of the object or array that it sets up. It may add to the facts. */
    abstract V apply(int index, List<V> operands, Set<String> facts);

    /** Those of an instruction's successors that these operands can lead to. */
    List<Integer> next(int index, List<V> operands) {
        return flow.successors(index);
    }

    /** @param granted facts that hold from an index on */
    final void run(List<V> arguments, Map<Integer, Set<String>> granted) {
        frames.clear();
        Map<Integer, V> locals = new HashMap<>();
        arguments.forEach(argument -> locals.put(locals.size(), argument));
        reach(0, new Frame<>(List.of(), locals, Set.of()));
        while (!pending.isEmpty()) {
            int index = pending.removeFirst();
            advance(index, granted.getOrDefault(index, Set.of()));
        }
    }

    final List<V> operandsAt(int index) {
        List<V> stack = frameAt(index).stack;
        return stack.subList(stack.size() - StackEffect.of(flow.at(index)).taken(), stack.size());
    }

    final V result() {
        return returns()
                .flatMap(index -> operandsAt(index).stream())
                .reduce(this::either)
                .orElse(unknown);
    }

    final Stream<Integer> returns() {
        return frames.keySet().stream().filter(index -> flow.at(index) instanceof ReturnInstruction);
    }

    final Frame<V> frameAt(int index) {
        return Objects.requireNonNull(frames.get(index));
    }

    static Set<String> common(Set<String> some, Set<String> others) {
        return some.stream().filter(others::contains).collect(Collectors.toSet());
    }

    private void advance(int index, Set<String> granted) {
        Frame<V> before = frameAt(index);
        Instruction instruction = flow.at(index);
        List<V> operands = operandsAt(index);
        int left = StackEffect.of(instruction).left();
        List<V> stack = new ArrayList<>(before.stack.subList(0, before.stack.size() - operands.size()));
        Map<Integer, V> locals = new HashMap<>(before.locals);
        Set<String> facts = new HashSet<>(before.facts);
        facts.addAll(granted);
        switch (instruction) {
            case LoadInstruction load ->
                stack.addAll(Collections.nCopies(left, locals.getOrDefault(load.slot(), unknown)));
            case StoreInstruction store -> locals.put(store.slot(), operands.getFirst());
            case IncrementInstruction increment -> locals.merge(increment.slot(), unknown, this::either);
            case StackInstruction _ when instruction.opcode() == Opcode.SWAP -> stack.addAll(operands.reversed());
            case StackInstruction _
            when left > 0 -> {
                stack.addAll(operands.subList(2 * operands.size() - left, operands.size()));
                stack.addAll(operands);
            }
            default -> {
                V result = apply(index, operands, facts);
                stack.addAll(Collections.nCopies(left, result));
                // A compiler leaves a copy of a new object or array beneath the one that it sets up.
                if (!stack.isEmpty() && instruction instanceof ArrayStoreInstruction) {
                    stack.add(either(stack.removeLast(), result));
                } else if (!stack.isEmpty() && isConstruction(instruction)) {
                    stack.set(stack.size() - 1, result);
                }
            }
        }
        flow.handlers(index)
                .forEach(handler -> reach(handler, new Frame<>(List.of(unknown), before.locals, before.facts)));
        next(index, operands).forEach(next -> reach(next, new Frame<>(stack, locals, facts)));
    }

    static boolean isConstruction(Instruction instruction) {
        return instruction instanceof InvokeInstruction call && call.name().equalsString(ConstantDescs.INIT_NAME);
    }

    private void reach(int index, Frame<V> frame) {
        Frame<V> known = frames.get(index);
        Frame<V> merged = known == null ? frame : merge(known, frame);
        if (!merged.equals(known)) {
            frames.put(index, merged);
            pending.add(index);
        }
    }

    private Frame<V> merge(Frame<V> one, Frame<V> other) {
        List<V> stack = IntStream.range(0, one.stack.size())
                .mapToObj(slot -> either(one.stack.get(slot), other.stack.get(slot)))
                .toList();
        Map<Integer, V> locals = new HashMap<>(one.locals);
        other.locals.forEach((slot, value) -> locals.merge(slot, value, this::either));
        return new Frame<>(stack, locals, common(one.facts, other.facts));
    }
}
