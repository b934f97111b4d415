package dev.vatline.runtime.vat;

import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Delivery.SavedObject;
import dev.vatline.values.References;
import dev.vatline.values.Scalar;
import dev.vatline.values.ValueReader;
import dev.vatline.values.Values;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Objects;

/**
 * Gives a turn to each of a vat's objects that has a migration to run, unless it is being collected. It is a call that the objects pass on in the order of their
 * names, so it waits, moves and fails as any call does, and gives nobody a reference. Its message holds a host, which no program or client can pass.
 */
public final class MigrationWalk {
    public static final String METHOD = "vat.migrate";
    private static final int OBJECTS_AT_ONCE = 128;

    private MigrationWalk() {}

    /** The message to a vat's first object. Its result comes once every object has been migrated. */
    public static Value start(long host, TurnScope scope) {
        return message(host, Names.NONE, scope);
    }

    static boolean isIn(Delivery delivery) {
        long[] references = delivery.message().references();
        return references.length == 1
                && Names.isHost(references[0])
                && !delivery.isContinuation()
                && Values.methodOf(delivery.message()).equals(METHOD);
    }

    /** Follows the loading of the turn's own object, which has migrated that. */
    static Outcome passOn(TurnScope scope, Code code) {
        Delivery delivery = scope.delivery();
        long after = ValueReader.read(delivery.message(), scope, in -> {
            in.startList();
            in.nextName();
            return (Long) Objects.requireNonNull(in.nextValue(Scalar.LONG));
        });
        List<SavedObject> page = delivery.objects(after, OBJECTS_AT_ONCE);
        for (SavedObject other : page) {
            boolean isAlive = other.state().contentBytes() > 0;
            if (isAlive
                    && other.name() != delivery.object()
                    && SavedState.mayNeedMigration(other.state(), code, scope)) {
                return send(other.name(), other.name(), scope);
            }
        }
        return page.size() < OBJECTS_AT_ONCE
                ? Outcome.Data.NOTHING
                : send(delivery.object(), page.getLast().name(), scope);
    }

    private static Outcome send(long object, long after, TurnScope scope) {
        Value message = message(scope.delivery().message().references()[0], after, scope);
        return new Outcome.Reference(scope.mention(scope.call(scope.handle(object), message)));
    }

    private static Value message(long host, long after, TurnScope scope) {
        return Values.message(METHOD, List.of(after, References.proxy(scope.handle(host), Remote.class)), scope);
    }
}
