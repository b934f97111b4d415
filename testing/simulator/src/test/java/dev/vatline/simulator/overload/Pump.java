package dev.vatline.simulator.overload;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;
import java.time.Duration;

final class Pump extends Durable<PumpSteps> implements Flooder, PumpSteps {
    private Resolver<Sink> gate;
    private int sent;
    private int answered;
    private int refused;
    private String mistake = "";

    @Override
    public Sink dam() {
        Deferred<Sink> dam = newPromise();
        gate = dam.resolver();
        return dam.promise().as(Sink.class);
    }

    @Override
    public void open(Sink beyond) {
        gate.resolve(beyond);
        gate = null;
    }

    @Override
    public Promise<Void> flood(Sink target, Flood flood) {
        return pump(target, flood);
    }

    @Override
    public Promise<Void> floodThenOpen(Flooder keeper, Sink beyond, Flood flood) {
        Promise<Void> flooded = pump(keeper.dam(), flood);
        after(flooded).release(keeper, beyond);
        return flooded;
    }

    @Override
    public Promise<Void> pump(Sink target, Flood flood) {
        for (int i = 0; i < flood.perTurn() && sent < flood.count(); i++) {
            Promise<Void> result = target.take(++sent, new byte[flood.bytes()]);
            after(result).count(result);
        }
        return sent < flood.count() ? later().pump(target, flood) : Promise.done();
    }

    @Override
    public void count(Promise<Void> result) {
        Failure failure = result.failure().orElse(null);
        if (failure == null) {
            answered++;
        } else if (failure.type().equals("ConnectionCut") && failure.certainty() == Failure.Certainty.NOT_RUN) {
            refused++;
        } else if (mistake.isEmpty()) {
            mistake = failure.getMessage();
        }
    }

    @Override
    public void release(Flooder keeper, Sink beyond) {
        keeper.open(beyond);
    }

    @Override
    public void found(int vats, int bytes, boolean pauses) {
        directory()
                .create(
                        "new " + vats,
                        Sink.class,
                        Blueprint.of(Counter.class, (Object) new byte[bytes]).inRegion("west"));
        if (vats > 1) {
            (pauses ? after(Duration.ofMillis(1)) : later()).found(vats - 1, bytes, pauses);
        }
    }

    @Override
    public Promise<Integer> ask(Sink sink) {
        return sink.taken();
    }

    @Override
    public Promise<Score> score() {
        return Promise.of(new Score(sent, answered, refused, mistake));
    }
}
