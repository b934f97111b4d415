package dev.vatline.simulator.scenario;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import java.util.LinkedHashMap;
import java.util.List;

/** A durable object that runs the scripts that it is sent. */
final class VatPuppet extends Durable<Continuations> implements Thing, Continuations, Turn.Place {
    private final Turn.Memory memory;

    VatPuppet(String label) {
        memory = new Turn.Memory(label, new LinkedHashMap<>(), new LinkedHashMap<>());
    }

    @Override
    public void tell(int script, List<Thing> arguments) {
        ask(script, arguments);
    }

    @Override
    public Thing ask(int script, List<Thing> arguments) {
        return Turn.run(script, memory, this, arguments);
    }

    @Override
    public void unpack(int script, Promise<List<Thing>> list) {
        tell(script, list.get());
    }

    @Override
    public void resume(int script, Thing promise) {
        tell(script, List.of(promise));
    }

    @Override
    public void proceed(int script) {
        tell(script, List.of());
    }

    @Override
    public void soon(int script) {
        later().proceed(script);
    }

    @Override
    public Thing newObject(String label) {
        return export(Thing.class, new VatPuppet(label));
    }

    @Override
    public Deferred<Object> defer() {
        return newPromise();
    }

    @Override
    public void when(Thing promise, int script) {
        after(promise).resume(script, promise);
    }
}
