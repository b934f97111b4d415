package dev.vatline.audit.trial;

import dev.vatline.api.Promise;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.LossEvidence;
import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Launcher;
import dev.vatline.audit.cluster.Node;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Actor;
import dev.vatline.audit.vats.Move;
import dev.vatline.audit.vats.Note;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Loses {@code asia}, which has kernels 6 to 8 of nine, while references pass through it, and abandons it. */
public final class AbandonDrill {
    private static final int MOVED_IN = 4;
    private static final int MOVED_OUT = 7;
    private static final int PASSED_THROUGH = 2;
    private static final int CAME_BACK = 3;
    private static final List<Integer> LOST = List.of(MOVED_IN, 6, 8);
    private static final List<Integer> SAFE = List.of(0, 1, 2, 3, 5);
    private static final int SENDERS = 24;
    private static final int NOTES = 6;

    private record Relay(List<Integer> route, Target target, List<Promise<Integer>> results) {}

    private final Stage stage;
    private final Cluster cluster;
    private final Random random;
    private volatile int pauseMillis;
    private volatile boolean isOver;

    public AbandonDrill(Stage stage, Random random) {
        this.stage = stage;
        this.random = random;
        cluster = stage.cluster;
    }

    /** Returns with new actors in place of the lost ones. */
    public void run() {
        Target keepsake = stage.settled(stage.cast.get(MOVED_OUT).newTarget(Optional.empty()));
        stage.await(keepsake.take(Note.numbered(0, 0)));
        MoveTrial.move(stage, Stage.actorName(MOVED_OUT), 1);
        MoveTrial.move(stage, Stage.actorName(MOVED_IN), 8);
        stage.unmovable.add(Stage.actorName(MOVED_OUT));
        Target passenger = moveThrough(PASSED_THROUGH, 6, 5);
        Target returner = moveThrough(CAME_BACK, 8, CAME_BACK);
        expect("the exit code while the region is alive", 1, abandon().exitCode());

        LostKeyDrill keys = new LostKeyDrill(stage, random, 6);
        List<CompletableFuture<List<Relay>>> senders = Stream.generate(() -> new Random(random.nextLong()))
                .limit(SENDERS)
                .map(own -> Waiting.begin(() -> relayUntilOver(own)))
                .toList();
        try {
            loseAndAbandon(keys);
        } finally {
            isOver = true;
        }
        senders.stream().map(Waiting::join).flatMap(List::stream).forEach(this::recordOutcomes);

        for (int actor : LOST) {
            Promise<Actor> call = Promise.of(stage.cast.get(actor).colleague(0));
            expect("a call to a lost vat", new Outcome("NOT_RUN", "Abandoned"), Stage.outcome(stage.client, call));
        }
        cluster.launcher.run("abandon", "--renew", "--forget-keys", "--yes");
        keys.repeatOnceForgotten();
        expect("the notes of a vat that had moved away", 1, stage.await(keepsake.take(Note.numbered(1, 0))));
        for (Target target : List.of(passenger, returner)) {
            expect("the notes of a vat that had moved in and out", 2, stage.await(target.take(Note.numbered(2, 0))));
        }
        stage.replaceActors(LOST, random);
        for (int actor = 0; actor < stage.cast.size(); actor++) {
            Actor named = stage.settled(stage.client.lookup(Stage.actorName(actor), Actor.class));
            expect("whether actor " + actor + " has its name", true, named.equals(stage.cast.get(actor)));
        }
        // The vats on a route ignore their notes' results.
        for (String type : List.of("Abandoned", "Stranded")) {
            cluster.launcher.run("failures", "--dismiss", "all", "--type", type);
        }
    }

    /** Moves an actor to a kernel that will be lost, and on to another. Its target is made in the first, and has a note from each. */
    private Target moveThrough(int actor, int lost, int safe) {
        MoveTrial.move(stage, Stage.actorName(actor), lost);
        Target target = stage.settled(stage.cast.get(actor).newTarget(Optional.empty()));
        stage.await(target.take(Note.numbered(0, 0)));
        MoveTrial.move(stage, Stage.actorName(actor), safe);
        stage.await(target.take(Note.numbered(1, 0)));
        return target;
    }

    private void loseAndAbandon(LostKeyDrill keys) {
        List<Node> lost = cluster.members().stream()
                .filter(node -> node.region().equals("asia"))
                .toList();
        // What it sends to one region is held for a while first, so that the other hears of calls that are then lost.
        Waiting.sleep(3000);
        cluster.control("set --between asia eu --one-way --delay 1500");
        Waiting.sleep(1500);
        cluster.control("kill asia");
        cluster.control("set --delay 40");
        pauseMillis = 6000;
        lost.forEach(node -> cluster.leave(node.name()));
        Launcher.Reply reply = Waiting.poll(2000, this::abandon, tried -> tried.exitCode() == 0);
        expect("the exit code of " + reply, 0, reply.exitCode());
        cluster.countKernels();
        keys.repeat();

        // They turn out to be alive.
        cluster.launcher.ask("cluster", "restart", "asia");
        for (Node node : lost) {
            boolean runs = Waiting.poll(500, node::process, Optional::isEmpty).isPresent();
            expect("whether " + node.name() + " still runs", false, runs);
        }
    }

    private Launcher.Reply abandon() {
        return cluster.launcher.ask("abandon", "--lost", "asia", "--yes");
    }

    private List<Relay> relayUntilOver(Random own) {
        List<Relay> relays = new ArrayList<>();
        while (!isOver) {
            relays.add(relay(own));
            Waiting.sleep(own.nextInt(1 + pauseMillis));
        }
        return relays;
    }

    private Relay relay(Random own) {
        Actor host = stage.cast.get(SAFE.get(own.nextInt(SAFE.size())));
        Target target = stage.settled(host.newTarget(Optional.empty()));
        List<Integer> route =
                own.ints(1 + own.nextInt(3), 0, stage.cast.size()).boxed().toList();
        Target reference = target;
        for (int hop = 0; hop < route.size(); hop++) {
            List<Move> plan = List.of(new Move.Sleep(own.nextInt(300)), new Move.Send(hop, Move.Style.IGNORED));
            reference = stage.cast.get(route.get(hop)).follow(reference, plan);
        }
        List<Promise<Integer>> results = new ArrayList<>();
        for (int note = 0; note < NOTES; note++) {
            results.add(reference.take(Note.numbered(route.size() + note, 0)));
            Waiting.sleep(own.nextInt(300));
        }
        return new Relay(route, target, results);
    }

    private void recordOutcomes(Relay relay) {
        List<Outcome> outcomes = relay.results.stream()
                .map(result -> Stage.outcome(stage.client, result))
                .toList();
        boolean isAtRisk = !SAFE.containsAll(relay.route);
        List<Integer> route = relay.route;
        Target target = relay.target;
        stage.unread.add(() -> new LossEvidence(route, isAtRisk, outcomes, stage.await(target.read())));
    }

    private void expect(String question, Object due, Object given) {
        stage.expect(Claim.ABANDON, question, due, given);
    }
}
