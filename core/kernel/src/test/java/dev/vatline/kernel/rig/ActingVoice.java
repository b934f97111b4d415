package dev.vatline.kernel.rig;

import dev.vatline.base.Names;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.program.Voice;
import dev.vatline.wire.Act;
import java.util.ArrayList;
import java.util.List;

/** Turns what a program says into acts, for a vat or a client. */
abstract class ActingVoice implements Voice {
    final List<Act> acts = new ArrayList<>();
    final List<Event> events = new ArrayList<>();
    private final Journal journal;

    ActingVoice(Journal journal) {
        this.journal = journal;
    }

    abstract long freshName(Names.Kind kind);

    @Override
    public long fresh() {
        return journal.fresh();
    }

    @Override
    public void note(Event event) {
        events.add(event);
    }

    @Override
    public Ref call(Ref target, Result.Data message) {
        long result = freshName(Names.Kind.PROMISE);
        acts.add(new Act.Send(Wording.name(target), Wording.value(message), result));
        return Wording.ref(result);
    }

    @Override
    public void tell(Ref target, Result.Data message) {
        acts.add(new Act.Send(Wording.name(target), Wording.value(message), Names.NONE));
    }

    Ref makeObject() {
        long object = freshName(Names.Kind.OBJECT);
        acts.add(new Act.MakeObject(object));
        return Wording.ref(object);
    }

    @Override
    public Pair makePromise() {
        Act.MakePromise made = new Act.MakePromise(freshName(Names.Kind.PROMISE), freshName(Names.Kind.RESOLVER));
        acts.add(made);
        return new Pair(Wording.ref(made.promise()), Wording.ref(made.resolver()));
    }

    @Override
    public Ref room(Ref ref) {
        long promise = freshName(Names.Kind.PROMISE);
        acts.add(new Act.AwaitRoom(Wording.name(ref), promise));
        return Wording.ref(promise);
    }

    @Override
    public void resolve(Ref resolver, Result result) {
        acts.add(new Act.Resolve(Wording.name(resolver), Wording.outcome(result)));
    }
}
