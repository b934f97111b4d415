package dev.vatline.oracle;

import java.util.List;

/** Short ways to write events by hand. */
final class Histories {
    static final Ref ACCOUNT = Ref.object("account");
    static final Ref BOB = Ref.object("bob");
    static final Ref P = Ref.promise("p");
    static final Ref Q = Ref.promise("q");

    private Histories() {}

    static Step turn(String vat, Event... events) {
        return new Step(vat, 0, events);
    }

    static Event sent(String message, Ref target, Ref... arguments) {
        return new Event.Sent(message, target, List.of(arguments), null);
    }

    static Event called(String message, Ref target, Ref result) {
        return new Event.Sent(message, target, List.of(), result);
    }

    static Event got(String message, Ref object, Ref... arguments) {
        return new Event.Delivered(message, object, List.of(arguments), List.of());
    }

    static Event resolved(Ref promise, Ref to) {
        return new Event.Resolved(promise, new Result.Reference(to));
    }

    static Event told(Ref promise, Ref object) {
        return new Event.Told(promise, new Result.Reference(object));
    }

    static Event awaited(String id, Ref promise) {
        return new Event.Awaited(id, BOB, List.of(promise), 1, Event.Awaited.NEVER);
    }

    static Event woken(String id) {
        return new Event.Woken(id, List.of());
    }
}
