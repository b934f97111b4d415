package dev.vatline.simulator.scenario;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import java.util.Arrays;
import java.util.List;

/** An object or a promise, as a script holds it during one turn. */
record Ref(Thing thing, Turn turn) {
    /** Sends a message that its receiver writes in the diary. */
    void say(String word) {
        tell(receiver -> receiver.note(word));
    }

    void tell(Turn.Script script, Ref... arguments) {
        thing.tell(Stage.current().number(script), things(arguments));
    }

    Ref ask(Turn.Question question, Ref... arguments) {
        return turn.hold(thing.ask(Stage.current().numberQuestion(question), things(arguments)));
    }

    /** Has the receiver run a script on the members of the list that a promise has settled to. */
    @SuppressWarnings("unchecked")
    void unpack(Ref list, Turn.Script script) {
        thing.unpack(Stage.current().number(script), (Promise<List<Thing>>) (Promise<?>) Promise.of(list.thing));
    }

    boolean isSettled() {
        return Promise.of(thing).isSettled();
    }

    /** What this promise has resolved to. */
    Ref value() {
        return turn.hold(Promise.of(thing).get());
    }

    /** "fulfilled", or the failure's certainty and type. */
    String fate() {
        return Promise.of(thing).failure().map(Ref::describe).orElse("fulfilled");
    }

    private static String describe(Failure failure) {
        return failure.certainty() + " " + failure.type();
    }

    private static List<Thing> things(Ref... references) {
        return Arrays.stream(references).map(Ref::thing).toList();
    }
}
