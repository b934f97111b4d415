package dev.vatline.runtime.program;

import dev.vatline.runtime.program.StartedWork.Start;
import dev.vatline.runtime.vat.ObjectType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The steps and calls that a program sends only from constructors and migrations. Each is sent once for an object, and so perhaps never
 * again for an old one. The steps that it is sure to start therefore count as its sender's own work.
 */
final class SetUpMessages {
    private record Receiver(StartedWork work, ObjectType type, Set<String> sentLater) {}

    private final List<Receiver> receivers = new ArrayList<>();
    private final Set<String> sentLater = new HashSet<>();

    SetUpMessages(CodeReach code, Collection<ObjectType> types) {
        for (ObjectType type : types) {
            StartedWork work = new StartedWork(code, types, type.type());
            Receiver receiver = new Receiver(work, type, work.sentLater(type));
            receivers.add(receiver);
            sentLater.addAll(receiver.sentLater);
        }
    }

    /** Nothing if the message is also sent later. A step is its sender's own, and a call may be for any class that has its method. */
    Map<Start, Long> stepsOf(ObjectType sender, String what) {
        Map<Start, Long> steps = new HashMap<>();
        for (Receiver receiver : receivers) {
            boolean mayBeItsStep = receiver.type.type() == sender.type() && !receiver.sentLater.contains(what);
            Stream.concat(
                            mayBeItsStep ? receiver.work.steps(receiver.type) : Stream.empty(),
                            sentLater.contains(what) ? Stream.empty() : receiver.work.calls(receiver.type))
                    .filter(message -> message.getKey().equals(what))
                    .forEach(message -> receiver.work
                            .sureStepsOf(message.getValue())
                            .forEach((step, times) -> steps.merge(step, times, Math::max)));
        }
        return steps;
    }
}
