package dev.vatline.oracle;

import dev.vatline.oracle.Violation.Rule;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An object's parked turn is the next that it takes. The other rules are not relaxed for parking: they demand that the
 * turn runs in the end, once and in order.
 */
final class ParkedObjects {
    private final Facts facts;
    private final Consumer<Violation> violations;
    private final Map<String, Ref> waitingObjects = new HashMap<>();
    private final Map<Ref, String> parked = new HashMap<>();

    private ParkedObjects(Facts facts, Consumer<Violation> violations) {
        this.facts = facts;
        this.violations = violations;
    }

    static void check(Facts facts, Consumer<Violation> violations) {
        ParkedObjects objects = new ParkedObjects(facts, violations);
        facts.history.forEach(step -> step.events().forEach(objects::apply));
    }

    private void apply(Event event) {
        switch (event) {
            case Event.Awaited wait -> waitingObjects.put(wait.id(), wait.object());
            case Event.Cancelled(String id) -> parked.remove(waitingObjects.get(id), id);
            case Event.Delivered call -> begin(call.message(), call.object());
            case Event.Woken woken -> begin(woken.id(), waitingObjects.get(woken.id()));
            case Event.ParkedAlone(String id) -> begin(id, waitingObjects.get(id));
            case Event.Parked(String id, Ref object) -> {
                begin(id, object);
                parked.put(object, id);
            }
            default -> {}
        }
    }

    private void begin(String id, @Nullable Ref object) {
        String first = parked.remove(object);
        if (first != null && !first.equals(id) && !(waitingObjects.containsKey(id) && cameThroughPromise(first))) {
            violations.accept(Violation.of(Rule.ORDER, "{0} overtook {1}, which was parked", id, first));
        }
    }

    /** Such a call lets steps go first, once one of them has come to await that promise. */
    private boolean cameThroughPromise(String message) {
        Facts.At<Event.Sent> sent = facts.sends.get(message);
        return sent != null && sent.event().target().isPromise();
    }
}
