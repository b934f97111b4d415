package dev.vatline.runtime.program;

import dev.vatline.runtime.bytecode.StackEffect;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The paths through one method. An instruction is known by its index. */
final class Flow {
    private final List<Instruction> instructions = new ArrayList<>();
    private final Map<Label, Integer> places = new HashMap<>();
    private final List<ExceptionCatch> catches = new ArrayList<>();

    Flow(List<CodeElement> code) {
        for (CodeElement element : code) {
            switch (element) {
                case Instruction instruction -> instructions.add(instruction);
                case LabelTarget target -> places.put(target.label(), instructions.size());
                case ExceptionCatch handler -> catches.add(handler);
                default -> {}
            }
        }
    }

    List<String> caughtTypes() {
        return catches.stream()
                .flatMap(handler -> handler.catchType().stream())
                .map(ClassEntry::asInternalName)
                .toList();
    }

    List<Instruction> instructions() {
        return Collections.unmodifiableList(instructions);
    }

    int size() {
        return instructions.size();
    }

    Instruction at(int index) {
        return instructions.get(index);
    }

    /** Where it can jump to, and then the next instruction if it can go on. */
    List<Integer> successors(int index) {
        return Stream.concat(
                        Jumps.targets(at(index)).map(this::indexOf),
                        Jumps.canFallThrough(at(index)) ? Stream.of(index + 1) : Stream.empty())
                .toList();
    }

    List<Integer> handlers(int index) {
        return catches.stream()
                .filter(each -> indexOf(each.tryStart()) <= index && index < indexOf(each.tryEnd()))
                .map(each -> indexOf(each.handler()))
                .toList();
    }

    boolean isInLoop(int index) {
        return reached(successors(index), -1).get(index);
    }

    /** Whether the method can return without having run an instruction. */
    boolean canSkip(int index) {
        return hasReturn(reached(List.of(0), index));
    }

    /** Whether the method can only throw, once it is here. */
    boolean isDoomed(int index) {
        return !hasReturn(reached(List.of(index), -1));
    }

    Set<Integer> throwsFrom(int index) {
        return reached(List.of(index), -1).stream()
                .filter(each -> at(each) instanceof ThrowInstruction)
                .boxed()
                .collect(Collectors.toSet());
    }

    /** Its instructions, cut wherever the stack is empty and no jump passes. */
    List<List<Instruction>> statements() {
        BitSet joined = new BitSet();
        int[] depths = new int[size() + 1];
        for (int index = 0; index < size(); index++) {
            StackEffect effect = StackEffect.of(at(index));
            for (int next : successors(index)) {
                depths[next] = depths[index] + effect.left() - effect.taken();
                joined.set(Math.min(index, next) + 1, Math.max(index + 1, next));
            }
            for (int handler : handlers(index)) {
                depths[handler] = 1;
                joined.set(Math.min(index, handler) + 1, Math.max(index, handler) + 1);
            }
        }
        List<List<Instruction>> statements = new ArrayList<>();
        for (int index = 0; index < size(); index++) {
            if (!joined.get(index) && depths[index] == 0) {
                statements.add(new ArrayList<>());
            }
            statements.getLast().add(at(index));
        }
        return statements;
    }

    private boolean hasReturn(BitSet indexes) {
        return indexes.stream().anyMatch(each -> at(each) instanceof ReturnInstruction);
    }

    private BitSet reached(List<Integer> starts, int avoided) {
        BitSet reached = new BitSet();
        for (Deque<Integer> pending = new ArrayDeque<>(starts); !pending.isEmpty(); ) {
            int index = pending.remove();
            if (index != avoided && !reached.get(index)) {
                reached.set(index);
                pending.addAll(successors(index));
                pending.addAll(handlers(index));
            }
        }
        return reached;
    }

    private int indexOf(Label label) {
        return Objects.requireNonNull(places.get(label));
    }
}
