package dev.vatline.kernel.rig;

import dev.vatline.base.Names;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.FromClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A client that does only what a test tells it to, and keeps all that it is given. */
public final class Caller {
    public final Line line;
    private final Rig rig;
    private final List<Event> events = new ArrayList<>();
    private final Map<Long, Outcome> outcomes = new HashMap<>();

    Caller(Rig rig, int kernel, String session, boolean lasting) {
        this.rig = rig;
        line = new Line(rig, rig.machines.get(kernel), session, lasting, event -> {
            events.add(event);
            if (event instanceof Event.Told told) {
                outcomes.put(told.promise(), told.outcome());
            }
        });
        rig.clock.runUntil("the client had its leases", line::canName);
    }

    public <E extends Event> List<E> events(Class<E> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    public void send(Act... acts) {
        line.request(List.of(acts), null);
    }

    /** Sends one request, and returns why it was refused, or null. */
    public Outcome.Failure refusal(FromClient.Once once, Act... acts) {
        int before = events(Event.Refused.class).size();
        line.request(List.of(acts), once);
        rig.clock.runUntil("a request was saved", line::allSaved);
        List<Event.Refused> refusals = events(Event.Refused.class);
        return refusals.size() == before ? null : refusals.getLast().failure();
    }

    public void tell(long target, String text, long... references) {
        send(new Act.Send(target, Wording.value(text, references), Names.NONE));
    }

    public long call(long target, Value message) {
        long result = line.fresh(Names.Kind.PROMISE);
        send(new Act.Send(target, message, result), new Act.Keep(result));
        return result;
    }

    public Outcome ask(long target, String text, long... references) {
        return await(call(target, Wording.value(text, references)));
    }

    public long export() {
        long object = line.fresh(Names.Kind.OBJECT);
        send(new Act.MakeObject(object), new Act.Keep(object));
        return object;
    }

    public Act.MakePromise makePromise() {
        Act.MakePromise made = new Act.MakePromise(line.fresh(Names.Kind.PROMISE), line.fresh(Names.Kind.RESOLVER));
        send(made, new Act.Keep(made.promise()), new Act.Keep(made.resolver()));
        return made;
    }

    public void resolve(Act.MakePromise made, long to) {
        send(new Act.Resolve(made.resolver(), new Outcome.Reference(to)));
    }

    public boolean isTold(long promise) {
        return outcomes.containsKey(promise);
    }

    public Outcome await(long promise) {
        rig.clock.runUntil("the client was told " + Names.show(promise), () -> isTold(promise));
        return outcomes.get(promise);
    }
}
