package dev.vatline.kernel.rig;

import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.program.Actor;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Makes the vats and clients of a random run, introduces them, replaces or ends some, and clears up after them. */
final class Director {
    private final Rig rig;
    private final Journal journal;
    private final Plan plan;
    private final ClientProcess self;
    private final Map<String, Ref> roots = new LinkedHashMap<>();
    private final List<ClientProcess> clients = new ArrayList<>();
    private final Map<Ref, ClientProcess> idempotentResults = new LinkedHashMap<>();

    /** The kernel of each vat, and of each client's session. */
    final Map<String, Integer> homes = new LinkedHashMap<>();

    Director(Rig rig, Journal journal, Plan plan) {
        this.rig = rig;
        this.journal = journal;
        this.plan = plan;
        homes.put("director", rig.dice.nextInt(plan.kernels()));
        self = new ClientProcess(rig, journal, homeOf("director"), "director", false, "director");
    }

    List<Line> lines() {
        return clients.stream().map(client -> client.line).toList();
    }

    void setUp() {
        Map<String, Ref> asked = new LinkedHashMap<>();
        for (int i = 0; i < plan.vats(); i++) {
            String name = "v" + i;
            homes.put(name, i < plan.kernels() ? i : rig.dice.nextInt(plan.kernels()));
            asked.put(
                    name,
                    ask(self, name, Registry.make(name, firstState(isSturdy(i)).text())));
        }
        for (int i = 0; i < plan.clients(); i++) {
            String name = "c" + i;
            homes.put(name, rig.dice.nextInt(plan.kernels()));
            ClientProcess client = startClient(name);
            clients.add(client);
            Ref root = client.makeObject();
            client.acts.add(new Act.Publish("root", Wording.name(root)));
            adopt(client, root);
            await(client, ask(client, name, Registry.keep(name, Wording.name(root))));
            asked.put(name, ask(self, name, Registry.find(name)));
        }
        asked.forEach((name, promise) -> {
            Ref root = await(self, promise).refs().getFirst();
            roots.put(name, root);
            journal.add(name, 0, List.of(new Event.Created(root)));
        });
        for (Ref root : roots.values()) {
            start(root);
            if (rig.has(Weather.CUTS)) {
                rig.lull(); // or the director's own session would be cut
            }
        }
    }

    /** Ends a vat that handles no money. */
    void endVat() {
        int index = rig.dice.nextInt(plan.vats());
        if (!isSturdy(index)) {
            ask(self, "v" + index, Registry.end("v" + index));
            journal.add(self.vat, self.timeMillis(), List.of(new Event.Ended("v" + index)));
        }
    }

    /** A client dies just after an idempotent call, which its successor makes again. */
    void replaceClient() {
        int index = rig.dice.nextInt(clients.size());
        String name = "c" + index;
        ClientProcess old = clients.get(index);
        old.startDying();
        rig.clock.runUntil("a client's requests were saved", old.line::allSaved);
        String key = "m" + journal.fresh();
        callOnce(old, key);
        rig.clock.runFor(rig.dice.nextInt(60));
        if (rig.dice.nextBoolean()) {
            old.line.die();
        }
        journal.add(self.vat, self.timeMillis(), List.of(new Event.Ended(old.vat)));

        ClientProcess successor = startClient(name);
        clients.set(index, successor);
        if (!roots.get(name).equals(successor.published())) {
            throw new AssertionError(successor.vat + " found " + successor.published() + " published");
        }
        adopt(successor, successor.published());
        Ref result = callOnce(successor, key);
        journal.add(key, 0, List.of(new Event.Sent(key, roots.get("v0"), List.of(), result)));
        start(roots.get(name));
        idempotentResults.put(result, successor);
    }

    private Ref callOnce(ClientProcess client, String key) {
        Ref result = client.call(client.ask(homeOf("v0"), Registry.find("v0")), Actor.plainCall(key));
        client.endTurnOnce(key, result);
        return result;
    }

    /** Ends every vat and every session. */
    void clearUp() {
        for (String name : roots.keySet()) {
            await(self, ask(self, name, name.startsWith("v") ? Registry.end(name) : Registry.forget(name)));
        }
        clients.add(self);
        for (ClientProcess client : clients) {
            rig.clock.runUntil("a client's requests were saved", client.line::allSaved);
            if (client.line.ending() != null) {
                throw new AssertionError(client.vat + " was ended: " + client.line.ending());
            }
            if (rig.dice.nextBoolean()) {
                client.line.leave();
            } else {
                client.line.die();
            }
        }
    }

    /** Notes the answers to the idempotent calls, and lets go of those and of the answers to its own questions. */
    void forgetAnswers() {
        idempotentResults.forEach((result, client) -> {
            if (clients.contains(client)) {
                journal.add(result.name(), 0, List.of(new Event.Told(result, await(client, result))));
            }
        });
        clients.forEach(Director::forgetAnswers);
        self.pinned.addAll(roots.values());
        forgetAnswers(self);
    }

    private static void forgetAnswers(ClientProcess client) {
        client.pinned.removeIf(Ref::isPromise);
        client.takeTurns();
    }

    private ClientProcess startClient(String name) {
        String vat = name + "#" + journal.fresh();
        homes.put(vat, homes.get(name));
        ClientProcess client = new ClientProcess(rig, journal, homeOf(name), name, true, vat);
        rig.clock.runUntil(vat + " had its leases", client::isReady);
        return client;
    }

    private void adopt(ClientProcess client, Ref root) {
        client.troupe.add(root, firstState(false));
        client.pinned.add(root);
        client.takeTurns();
    }

    private void start(Ref root) {
        rig.clock.runUntil("the director was ready", self::isReady);
        self.tell(root, Actor.start("m" + journal.fresh(), root, List.copyOf(roots.values()), self::note));
        self.endTurn();
    }

    private Ref ask(ClientProcess client, String about, Value question) {
        rig.clock.runUntil(client.vat + " was ready", client::isReady);
        Ref answer = client.ask(homeOf(about), question);
        client.pinned.add(answer);
        client.endTurn();
        return answer;
    }

    private Result await(ClientProcess client, Ref promise) {
        rig.clock.runUntil(client.vat + " was told " + promise, () -> client.outcome(promise) != null);
        return client.outcome(promise);
    }

    private boolean isSturdy(int vat) {
        return vat % 2 == 0 || !rig.has(Weather.ENDED_VATS);
    }

    private Result.Data firstState(boolean sturdy) {
        return Actor.firstState(plan.temperament(), sturdy);
    }

    private Machine homeOf(String name) {
        return rig.machines.get(homes.get(name));
    }
}
