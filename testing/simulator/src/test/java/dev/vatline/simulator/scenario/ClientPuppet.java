package dev.vatline.simulator.scenario;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import java.util.LinkedHashMap;
import java.util.List;

/** A client's object that runs the scripts that it is sent. */
final class ClientPuppet implements Thing, Turn.Place {
    private final Client client;
    private final Turn.Memory memory;

    ClientPuppet(Client client, String label) {
        this.client = client;
        this.memory = new Turn.Memory(label, new LinkedHashMap<>(), new LinkedHashMap<>());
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
    public Thing newObject(String label) {
        return client.export(Thing.class, new ClientPuppet(client, label));
    }

    @Override
    public Deferred<Object> defer() {
        return client.newPromise();
    }

    @Override
    public void when(Thing promise, int script) {
        var _ = client.future(Promise.of(promise)).whenComplete((_, _) -> tell(script, List.of(promise)));
    }

    @Override
    public void soon(int script) {
        var _ = client.saved().thenRun(() -> tell(script, List.of()));
    }

    @Override
    public void release(Object reference) {
        client.release(reference);
    }
}
