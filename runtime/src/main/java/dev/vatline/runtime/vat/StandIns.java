package dev.vatline.runtime.vat;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.order.SettledValues;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Lets a turn hand out a feed's entry whose promises have settled to more than one answer can hold. The result gets new
 * promises that resolve to those, so each value follows on its own. They are not equal to the originals, so any other
 * result is refused instead. But a feed's consumer can ask for nothing smaller, and could never get past that entry.
 */
final class StandIns {
    /** Each takes two of the turn's acts. */
    private static final int MOST = Limits.TURN_ACTS / 4;

    private final TurnScope scope;
    private final Map<Long, Act.MakePromise> byOriginal = new LinkedHashMap<>(0);
    private boolean isHandingOut;

    StandIns(TurnScope scope) {
        this.scope = scope;
    }

    void noteHandOut() {
        isHandingOut = true;
    }

    /** The turn's result as it can be sent. {@link #resolve} must follow. */
    Outcome lighten(Outcome result) {
        if (!(isHandingOut && result instanceof Outcome.Data(Value value))
                || !SettledValues.fillsFrame(value, scope.delivery()::settled)) {
            return result;
        }
        Arrays.stream(value.references())
                .distinct()
                .filter(name -> dataBytes(name) > 0)
                .boxed()
                .sorted(Comparator.comparingInt(this::dataBytes).reversed())
                .limit(MOST)
                .forEach(name -> byOriginal.put(name, scope.makePromise()));
        return new Outcome.Data(value.withReferences(
                Arrays.stream(value.references()).map(this::standInFor).toArray()));
    }

    /** Comes after a step's own result has been resolved, so that this is told before it has gathered the values again. */
    void resolve() {
        byOriginal.forEach(
                (original, made) -> scope.resolve(scope.handle(made.resolver()), new Outcome.Reference(original)));
    }

    private long standInFor(long name) {
        Act.MakePromise made = byOriginal.get(name);
        return made == null ? name : made.promise();
    }

    private int dataBytes(long name) {
        return Names.isPromise(name) && scope.delivery().settled(name) instanceof Outcome.Data data
                ? data.sizeBytes()
                : 0;
    }
}
