package dev.vatline.oracle.program;

import dev.vatline.oracle.Ref;

/**
 * A resolver as a program holds it. The rules of each kind keep a run free of deadlocks of the programs' own making, such
 * as a resolver that waits in the queue of its own promise.
 *
 * @param promise only its name: holding the resolver does not hold the promise
 */
record Right(Ref resolver, Ref promise, Kind kind) {
    enum Kind {
        /** Has one holder at a time, and travels only in messages to objects, and in timers. */
        SOLE,
        /** Is copied anywhere. Its maker uses it in the end, and everyone resolves it to data of their own. */
        MADE_FOR_RACING,
        /** A copy of one that was made for racing. */
        RACING,
        /** Its holder has used it, so using it again must change nothing. */
        SPENT
    }

    Right as(Kind newKind) {
        return new Right(resolver, promise, newKind);
    }

    boolean races() {
        return kind == Kind.MADE_FOR_RACING || kind == Kind.RACING;
    }

    void write(Words.Writer out) {
        out.hold(resolver).name(promise).word(kind.name());
    }

    static Right read(Words.Reader in) {
        return new Right(in.held(), in.name(), Kind.valueOf(in.word()));
    }
}
