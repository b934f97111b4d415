package dev.vatline.oracle.program;

import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.program.Letter.Purpose;
import dev.vatline.oracle.program.Temperament.Habit;
import java.util.ArrayList;
import java.util.List;

/** What a turn makes and decides at random: objects, promises, and the values that it resolves them to. */
final class Decisions {
    private final Hand hand;
    private final Stage stage;
    private final Voice voice;
    private final Memory memory;

    Decisions(Hand hand) {
        this.hand = hand;
        stage = hand.stage;
        voice = hand.voice;
        memory = hand.memory;
    }

    Result anyValue() {
        if (hand.chance(Habit.REFERENCES_IN_DATA, 15) || hand.chance(3)) {
            return anyData();
        }
        if (hand.chance(Habit.NEW_OBJECTS, 15)) {
            return new Result.Reference(newObject());
        }
        return new Result.Reference(hand.chance(35) ? hand.pick() : hand.pickObject());
    }

    private Result.Data anyData() {
        List<Ref> refs = new ArrayList<>();
        if (hand.chance(Habit.REFERENCES_IN_DATA, 90)) {
            refs.addAll(hand.pickSome(hand.dice.nextInt(1, 4)));
            rightsToPass(false).forEach(right -> refs.add(right.resolver()));
        }
        return new Result.Data(hand.id("d"), refs);
    }

    Ref newObject() {
        Hand child = new Hand(stage.makeObject(), new Memory(memory.temperament, memory.sturdy));
        voice.note(new Event.Created(child.stage.self()));
        child.memory.anchors.add(hand.pickObject());
        if (hand.chance(Habit.ROWS, 30)) {
            new Shelf(child).put(hand.pickObject());
        }
        if (hand.chance(50)) {
            child.memory.open = true;
            child.take(hand.pick());
            long lifeMillis = hand.dice.nextLong(memory.temperament.spanMillis() + 1);
            new Moves(child, 0)
                    .startTimer(new Letter(Purpose.CLOSE, hand.id("t"), 0, List.of()), hand.soon() + lifeMillis);
        }
        child.save();
        return child.stage.self();
    }

    Ref newPromise() {
        Voice.Pair pair = voice.makePromise();
        voice.note(new Event.Created(pair.promise()));
        voice.note(new Event.Decides(pair.resolver(), pair.promise()));
        boolean races = memory.sturdy && hand.chance(Habit.RACING_RESOLVERS, 10);
        memory.rights.add(
                new Right(pair.resolver(), pair.promise(), races ? Right.Kind.MADE_FOR_RACING : Right.Kind.SOLE));
        return pair.promise();
    }

    List<Right> rightsToPass(boolean sureToArrive) {
        Right right = memory.rights.isEmpty() ? null : hand.anyOf(memory.rights);
        if (right != null && right.races() && hand.chance(40)) {
            return List.of(right.as(Right.Kind.RACING));
        }
        if (right != null
                && right.kind() == Right.Kind.SOLE
                && sureToArrive
                && hand.chance(Habit.PASSED_RESOLVERS, 25)) {
            memory.rights.remove(right);
            return List.of(right);
        }
        return List.of();
    }

    void useRights() {
        while (!memory.rights.isEmpty()) {
            use(memory.rights.removeFirst());
        }
    }

    void use(Right right) {
        if (right.kind() == Right.Kind.SPENT) {
            voice.resolve(right.resolver(), new Result.Data("too-late"));
        } else if (right.races()) {
            resolve(right, anyData());
        } else if (!hand.chance(Habit.FAILURES, 5)) {
            boolean rejects = hand.chance(Habit.FAILURES, 5);
            resolve(
                    right,
                    rejects ? new Result.Failure(Result.Certainty.THREW, Moves.causeOf(hand.id("r"))) : anyValue());
            if (hand.chance(10)) {
                memory.rights.add(right.as(Right.Kind.SPENT));
            }
        }
    }

    private void resolve(Right right, Result result) {
        voice.note(new Event.Resolved(right.promise(), result));
        voice.resolve(right.resolver(), result);
    }
}
