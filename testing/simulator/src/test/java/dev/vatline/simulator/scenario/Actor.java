package dev.vatline.simulator.scenario;

import java.util.List;

/**
 * A vat or a client, as a test directs it. Each action is one turn of its first object, which starts out knowing the
 * other actors by name.
 */
record Actor(Stage stage, String name, int kernel, boolean isClient, Thing root) {
    /** Runs a script, and then lets its effects spread. */
    void does(Turn.Script script) {
        root.tell(stage.number(script), List.of());
        stage.cued();
    }

    /** Makes an object that only the given actors keep. */
    void makes(String object, Actor... keepers) {
        does(turn -> give(turn, object, turn.newObject(object), keepers));
    }

    /** Makes a promise that only the given actors keep, and keeps its resolver. */
    void promises(String promise, Actor... keepers) {
        does(turn -> give(turn, promise, turn.newPromise(promise), keepers));
    }

    void passes(String reference, Actor... keepers) {
        does(turn -> give(turn, reference, turn.get(reference), keepers));
    }

    void resolves(String promise, String value) {
        does(turn -> turn.resolver(promise).resolve(turn.get(value).thing()));
    }

    void says(String reference, String word) {
        does(turn -> turn.get(reference).say(word));
    }

    /** Notes "told of p" when it is, and says the word on the promise's value in the same turn. */
    void saysOnceTold(String promise, String word) {
        does(turn -> turn.when(turn.get(promise), told -> {
            told.note("told of " + promise);
            told.argument(0).value().say(word);
        }));
    }

    /** Notes the promise's {@linkplain Ref#fate fate} once it has settled. */
    void awaits(String promise) {
        does(turn -> turn.when(
                turn.get(promise),
                told -> told.note(promise + " " + told.argument(0).fate())));
    }

    private static void give(Turn turn, String name, Ref reference, Actor... keepers) {
        for (Actor keeper : keepers) {
            turn.get(keeper.name).tell(receiver -> receiver.keep(name, receiver.argument(0)), reference);
        }
    }
}
