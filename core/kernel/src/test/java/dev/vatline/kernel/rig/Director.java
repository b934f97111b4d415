package dev.vatline.kernel.rig;

import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.program.Actor;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Makes the vats and clients of a random run, introduces them, replaces or ends some, and clears up after them. */
final class Director {
    private static final int MOVES_PER_VAT = 30;
    private static final long LONG_FREEZE_MILLIS = 70_000;

    private final Rig rig;
    private final Journal journal;
    private final Plan plan;
    private final ClientProcess self;
    private final Map<String, Ref> roots = new LinkedHashMap<>();
    private final List<ClientProcess> clients = new ArrayList<>();
    private final Map<Ref, ClientProcess> idempotentResults = new LinkedHashMap<>();

    /** The kernel of each vat, and of each client's session. */
    final Map<String, Integer> homes = new LinkedHashMap<>();

    private final Map<String, Integer> movedTo = new HashMap<>();
    private final Map<String, Move> moves = new HashMap<>();
    private final Set<String> ended = new HashSet<>();

    private record Move(Ref result, int kernel) {}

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
        if (rig.has(Weather.MOVES)) {
            planMoves();
        }
    }

    /** Ends a vat that handles no money. */
    void endVat() {
        int index = rig.dice.nextInt(plan.vats());
        if (!isSturdy(index) && !isMoving("v" + index)) {
            end("v" + index);
            journal.add(self.vat, self.timeMillis(), List.of(new Event.Ended("v" + index)));
        }
    }

    /** Moves a vat to any other kernel, without waiting for its last move to settle. */
    private void moveVat(int index) {
        String name = "v" + index;
        // Many requests at once would get its own session cut.
        boolean isBusy = rig.has(Weather.CUTS)
                && List.copyOf(moves.keySet()).stream().filter(this::isMoving).count() > 1;
        if (!isBusy && plan.kernels() > 1 && !ended.contains(name) && !isMoving(name)) {
            int from = kernelOf(name);
            int to = (from + rig.dice.nextInt(1, plan.kernels())) % plan.kernels();
            moves.put(
                    name,
                    new Move(ask(self, rig.machines.get(from), Registry.move(Wording.name(roots.get(name)), to)), to));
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
            await(self, name.startsWith("v") ? end(name) : ask(self, name, Registry.forget(name)));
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
        roots.keySet().forEach(name -> rig.clock.runUntil(name + " had moved", () -> !isMoving(name)));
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

    /** Now and then a link stays frozen for longer than a move waits. */
    private void planMoves() {
        long spanMillis = plan.temperament().spanMillis() + 3000;
        for (int move = 0; move < MOVES_PER_VAT * plan.vats(); move++) {
            rig.clock.after(rig.dice.nextLong(1 + rig.dice.nextLong(spanMillis)), () -> {
                if (self.isReady() && rig.strikes(Weather.MOVES, 100)) {
                    moveVat(rig.dice.nextInt(plan.vats()));
                    if (rig.strikes(Weather.HERDS, 10)) {
                        IntStream.range(0, plan.vats()).forEach(this::moveVat);
                    }
                }
            });
        }
        if (rig.strikes(Weather.FREEZES, 20)) {
            int from = rig.dice.nextInt(plan.kernels());
            rig.clock.after(rig.dice.nextLong(spanMillis), () -> {
                if (rig.strikes(Weather.FREEZES, 100)) {
                    rig.network.freeze(from, rig.dice.nextInt(plan.kernels()), LONG_FREEZE_MILLIS);
                }
            });
        }
    }

    private Ref end(String name) {
        ended.add(name);
        if (!movedTo.containsKey(name)) {
            return ask(self, name, Registry.end(name));
        }
        var _ = ask(self, name, Registry.forget(name));
        return ask(self, rig.machines.get(kernelOf(name)), Registry.demolish(Wording.name(roots.get(name))));
    }

    private int kernelOf(String name) {
        return movedTo.getOrDefault(name, homes.get(name));
    }

    /** Notes the outcome of a vat's last move, if there is one by now. Only silence may make it fail. */
    private boolean isMoving(String name) {
        Move move = moves.get(name);
        Result result = move == null ? null : self.outcome(move.result);
        if (result instanceof Result.Failure && !result.toString().contains("answer")) {
            throw new AssertionError("a move failed with " + result);
        } else if (result instanceof Result.Data) {
            movedTo.put(name, move.kernel);
        }
        if (result != null) {
            moves.remove(name);
        }
        return moves.containsKey(name);
    }

    private Ref ask(ClientProcess client, String about, Value question) {
        return ask(client, homeOf(about), question);
    }

    private Ref ask(ClientProcess client, Machine machine, Value question) {
        rig.clock.runUntil(client.vat + " was ready", client::isReady);
        Ref answer = client.ask(machine, question);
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
