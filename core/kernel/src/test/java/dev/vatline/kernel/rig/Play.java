package dev.vatline.kernel.rig;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;

/** One turn of a {@link Script}'s vat. A message is a word, perhaps a number, and references. */
public final class Play {
    public final Delivery delivery;
    final List<Act> acts = new ArrayList<>();
    Outcome outcome = Outcome.Data.NOTHING;
    boolean isParked;
    long resolver = Names.NONE;

    Play(Delivery delivery) {
        this.delivery = delivery;
    }

    public long self() {
        return delivery.object();
    }

    public long argument(int index) {
        return delivery.message().references()[index];
    }

    public int number() {
        return Integer.parseInt(Wording.text(delivery.message()).split(" ", 3)[1]);
    }

    public void act(Act act) {
        acts.add(act);
    }

    public void tell(long target, String text, long... references) {
        act(new Act.Send(target, Wording.value(text, references), Names.NONE));
    }

    public long call(long target, Value message) {
        long result = delivery.fresh(Names.Kind.PROMISE);
        act(new Act.Send(target, message, result));
        return result;
    }

    public long makeObject() {
        long object = delivery.fresh(Names.Kind.OBJECT);
        act(new Act.MakeObject(object));
        return object;
    }

    public Act.MakePromise makePromise() {
        Act.MakePromise made =
                new Act.MakePromise(delivery.fresh(Names.Kind.PROMISE), delivery.fresh(Names.Kind.RESOLVER));
        act(made);
        return made;
    }

    public void await(long promise, Value message) {
        long id = delivery.freshStep(new long[] {promise}, Act.Await.NEVER);
        act(new Act.Await(id, self(), message, new long[] {promise}, 1, Act.Await.NEVER));
    }

    /** Says that this step's result is the promise of a resolver. */
    public void decides(long stepsResolver) {
        resolver = stepsResolver;
    }

    /** Undoes the turn, as a fault in the program would. */
    public void parks() {
        parks(new Outcome.Failure(Outcome.Certainty.THREW, "Bug", "a fault", "test"));
    }

    public void parks(Outcome.Failure why) {
        isParked = true;
        outcome = why;
    }

    public void returns(long reference) {
        returns(new Outcome.Reference(reference));
    }

    public void returns(Outcome result) {
        outcome = result;
    }
}
