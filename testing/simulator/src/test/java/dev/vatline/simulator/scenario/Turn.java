package dev.vatline.simulator.scenario;

import dev.vatline.api.Deferred;
import dev.vatline.api.Resolver;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** What a script can do in one turn of an object, in a vat or in a client. The object keeps references by name. */
final class Turn {
    /** One turn's work. */
    interface Script {
        void run(Turn turn);
    }

    /** One turn's work, and its result. */
    interface Question {
        Ref answer(Turn turn);
    }

    /** What vats and clients do differently. */
    interface Place {
        Thing newObject(String label);

        Deferred<Object> defer();

        void when(Thing promise, int script);

        void soon(int script);

        /** A vat lets go of what it does not save. A client must say so. */
        default void release(Object reference) {}
    }

    /** All that an object remembers. */
    record Memory(String label, Map<String, Thing> kept, Map<String, Resolver<Object>> resolvers) {}

    private final Memory memory;
    private final Place place;
    private final List<Thing> arguments;

    private Turn(Memory memory, Place place, List<Thing> arguments) {
        this.memory = memory;
        this.place = place;
        this.arguments = arguments;
    }

    /** Returns the script's result, or null. */
    static Thing run(int script, Memory memory, Place place, List<Thing> arguments) {
        Ref result = Stage.current().script(script).answer(new Turn(memory, place, arguments));
        return result == null ? null : result.thing();
    }

    Ref get(String name) {
        return hold(Objects.requireNonNull(memory.kept().get(name), () -> memory.label() + " has no " + name));
    }

    Ref argument(int index) {
        return hold(arguments.get(index));
    }

    Ref keep(String name, Ref reference) {
        memory.kept().put(name, reference.thing());
        return reference;
    }

    void forget(String name) {
        Optional.ofNullable(memory.kept().remove(name)).ifPresent(place::release);
        Optional.ofNullable(memory.resolvers().remove(name)).ifPresent(place::release);
    }

    /** Says that a reference is not being kept. */
    void letGo(Ref reference) {
        place.release(reference.thing());
    }

    void forgetEverything() {
        List.copyOf(memory.kept().keySet()).forEach(this::forget);
        List.copyOf(memory.resolvers().keySet()).forEach(this::forget);
    }

    Ref newObject(String label) {
        return hold(place.newObject(label));
    }

    /** Keeps the resolver under this name, but not the promise. */
    Ref newPromise(String name) {
        Deferred<Object> deferred = place.defer();
        memory.resolvers().put(name, deferred.resolver());
        return hold(deferred.promise().as(Thing.class));
    }

    /** Gives up the resolver that {@link #newPromise} kept. */
    Resolver<Object> resolver(String name) {
        return memory.resolvers().remove(name);
    }

    /** Runs a script, with the promise as its argument, once the promise has settled. */
    void when(Ref promise, Script script) {
        place.when(promise.thing(), Stage.current().number(script));
    }

    /** Runs a script in a later turn, as soon as the object is allowed to go on. */
    void later(Script script) {
        place.soon(Stage.current().number(script));
    }

    /** Writes in the stage's diary, under this object's label. */
    void note(String word) {
        Stage.current().diary().write(memory.label(), word);
    }

    Ref hold(Thing thing) {
        return new Ref(thing, this);
    }
}
