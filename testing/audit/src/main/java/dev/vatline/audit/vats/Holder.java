package dev.vatline.audit.vats;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import java.util.List;

/** Whoever follows a plan: a vat or a client. */
public interface Holder {
    Actor actor(int index);

    long nextStamp();

    Deferred<Target> defer();

    void watch(Promise<Integer> result);

    Target afterSettling(Target reference, boolean takeValue, List<Move> rest);

    Target afterSleeping(Target reference, int millis, List<Move> rest);

    /** Returns the reference that the plan ends with, or a promise for it. */
    default Target play(Target start, List<Move> plan) {
        Target reference = start;
        for (int i = 0; i < plan.size(); i++) {
            List<Move> rest = plan.subList(i + 1, plan.size());
            switch (plan.get(i)) {
                case Move.Send send -> send(reference, send);
                case Move.Pass pass -> reference = pass(reference, pass);
                case Move.Wait wait -> {
                    return afterSettling(reference, wait.takeValue(), rest);
                }
                case Move.Sleep sleep -> {
                    return afterSleeping(reference, sleep.millis(), rest);
                }
            }
        }
        return reference;
    }

    private void send(Target reference, Move.Send send) {
        Note note = new Note(send.id(), nextStamp(), !Promise.of(reference).isSettled(), "");
        switch (send.style()) {
            case ONE_WAY -> reference.tell(note);
            case IGNORED -> reference.take(note);
            case AWAITED -> watch(reference.take(note));
            case CARRYING -> reference.carry(note, reference);
        }
    }

    private Target pass(Target reference, Move.Pass pass) {
        Actor actor = actor(pass.actor());
        return switch (pass.back()) {
            case NEVER -> {
                actor.follow(reference, pass.plan());
                yield reference;
            }
            case AS_RESULT -> actor.follow(reference, pass.plan());
            case BY_RESOLVER -> {
                Deferred<Target> deferred = defer();
                actor.decide(reference, pass.plan(), deferred.resolver());
                yield deferred.promise().as(Target.class);
            }
        };
    }
}
