package dev.vatline.simulator.versioned;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.SavedAs;
import java.time.Duration;
import java.util.List;

@SavedAs(SilentVat.SAVED_NAME)
final class EmitterVat extends Durable<EmitterSteps> implements Emitter, EmitterSteps {
    private long emitted;

    @Override
    public Promise<List<Line>> post(String key, Emitter next, boolean isUndone) {
        Line own = emitLine(key, true).get();
        if (isUndone) {
            throw new Refusal("undone");
        }
        Promise<Line> other = next.echo(key);
        return after(other).both(own, other);
    }

    @Override
    public Promise<Line> echo(String key) {
        return after(Duration.ofMillis(emitted % 3 * 20)).emitLine(key, false);
    }

    @Override
    public Promise<Line> emitLine(String key, boolean isDirect) {
        Line line = new Line(vatName(), ++emitted, key, isDirect, Integer.parseInt(VersionedJars.VERSION));
        emit(TOPIC, line);
        return Promise.of(line);
    }

    @Override
    public Promise<List<Line>> both(Line own, Promise<Line> other) {
        return Promise.of(other.succeeded() ? List.of(own, other.get()) : List.of(own));
    }
}
