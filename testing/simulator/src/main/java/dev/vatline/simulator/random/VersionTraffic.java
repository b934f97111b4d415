package dev.vatline.simulator.random;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.simulator.random.VersionLedger.Stage;
import dev.vatline.simulator.versioned.Teller;
import dev.vatline.simulator.versioned.TellerJars;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.values.directory.TrialRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** A program is upgraded for some vats, for others, for all, and back, while its vats call each other, move, are paused and get rounds. */
final class VersionTraffic implements Traffic {
    private static final List<String> VATS = List.of("teller/a1", "teller/a2", "teller/b1", "teller/b2");
    private static final List<String> PREFIXES = List.of("teller/a", "teller/a1", "teller/b", "teller/");
    private static final int MOST_ACTS = 150;
    private static final int MOST_VERSIONS = 3;

    private final Scene scene;
    private final World world;
    private final SplittableRandom dice;
    private final List<Integer> kernels;
    private final Client client;
    private final List<Teller> vats;
    private final RoundTraffic rounds;
    private final VersionLedger ledger = new VersionLedger();
    private final List<CompletableFuture<?>> unfinished = new ArrayList<>();
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> pause = CompletableFuture.completedFuture(null);
    private int acts;
    private boolean isFinishing;

    VersionTraffic(Scene scene) {
        this.scene = scene;
        world = scene.world();
        dice = new SplittableRandom(scene.setting().seed() * 101);
        kernels = world.kernelIds();
        client = scene.nearClient("upgrading").client();
        rounds = new RoundTraffic(world, client, dice);
        client.await(deploy(1, Intent.DEPLOY));
        vats = VATS.stream()
                .map(name -> client.await(client.create(name, Teller.class, TellerJars.TELLER)))
                .toList();
    }

    /** Trials, pauses and rounds need the raise, so the vats are from before it and all else comes after. */
    @Override
    public void start() {
        unfinished.add(scene.raised().get().thenRun(this::actSoon));
    }

    @Override
    public void finish() {
        if (scene.setting().chores().contains(Chore.RAISE)) {
            world.runUntil(() -> acts >= MOST_ACTS / 3 || client.ended().isDone());
        }
        isFinishing = true;
        awaitAll();
        try (Inspector inspector = scene.inspector("version")) {
            if (Excuses.of(scene.setting()).areAny()) {
                finishIn(inspector);
            } else {
                checkVersions();
                inspector.end(VATS);
            }
        }
        scene.close(client);
    }

    /** The ledger cannot say which changes took effect. Rounds must still end, and an upgrade must reach every vat. */
    @Override
    public void finishIn(Inspector inspector) {
        RoundTraffic later = new RoundTraffic(inspector.world, inspector.client, new SplittableRandom(0));
        List<Teller> survivors = VATS.stream()
                .flatMap(name -> inspector.find(name, Teller.class).stream())
                .toList();
        if (Excuses.of(scene.setting()).areAny()) {
            later.finishAfterLosses(survivors);
        } else {
            later.finish(VATS);
        }
        if (!survivors.isEmpty()) {
            inspector.await(inspector
                    .client
                    .frontDesk()
                    .deploy(TellerJars.PROGRAM, TellerJars.of(MOST_VERSIONS + 1), Intent.UPGRADE, Optional.empty()));
        }
        for (Teller vat : survivors) {
            Teller.Visit visit = inspector.await(vat.visit());
            if (visit.version() != MOST_VERSIONS + 1) {
                throw inspector.world.failure("a vat ran the wrong version after the last upgrade: " + visit);
            }
        }
        inspector.end(VATS);
    }

    private void checkVersions() {
        unfinished.forEach(world::await);
        rounds.finish(VATS);
        vats.forEach(vat -> tour(vat, vat));
        awaitAll();
        unfinished.forEach(world::await);
        Optional<String> violation = ledger.violation();
        if (violation.isPresent()) {
            throw world.failure("a vat ran the wrong version: " + violation.get());
        }
    }

    private void awaitAll() {
        if (!world.runUntil(() -> unfinished.stream().allMatch(CompletableFuture::isDone), Inspector.PATIENCE)) {
            throw world.failure("a call or a change of version has no answer");
        }
    }

    private void actSoon() {
        scene.soon(dice, 100, () -> {
            if (!isFinishing && acts++ < MOST_ACTS && !client.ended().isDone()) {
                act();
                actSoon();
            }
        });
    }

    private void act() {
        int choice = dice.nextInt(20);
        if (choice < 4 && change.isDone()) {
            change = client.future(nextChange()).thenRun(ledger::returned);
            unfinished.add(change);
        } else if (choice == 4 && pause.isDone()) {
            String paused = anyOf(PREFIXES) + "*";
            pause = scene.amend()
                    .apply(new MetadataChange.Pause(paused, true))
                    .thenCompose(_ -> scene.amend().apply(new MetadataChange.Pause(paused, false)));
            unfinished.add(pause);
        } else if (choice == 5) {
            unfinished.add(rounds.act());
        } else if (choice > 14) {
            // Another checker judges whether a move may fail.
            Move move = Move.to(anyOf(VATS), anyOf(kernels), Move.Authority.FORCED);
            unfinished.add(client.future(client.frontDesk().move(move)).handle((_, _) -> move));
        } else {
            tour(anyOf(vats), anyOf(vats));
        }
    }

    private Promise<ProgramInfo> nextChange() {
        Stage now = ledger.newest();
        int choice = dice.nextInt(4);
        if (now.isTrial() && choice == 0) {
            ledger.began(Stage.all(now.version()));
            return client.frontDesk().rollBack(TellerJars.PROGRAM, Optional.empty());
        }
        int other = 1 + (now.version() + dice.nextInt(MOST_VERSIONS - 1)) % MOST_VERSIONS;
        if (now.isTrial() && choice == 1) {
            ledger.began(Stage.all(other));
            return deploy(other, Intent.UPGRADE);
        }
        String prefix = anyOf(PREFIXES);
        ledger.began(new Stage(now.version(), prefix, other));
        return client.frontDesk()
                .upgradeOnly(
                        TellerJars.PROGRAM,
                        TellerJars.of(other),
                        new TrialRequest(List.of(prefix + "*"), Intent.UPGRADE, DeployOptions.NONE, false));
    }

    private Promise<ProgramInfo> deploy(int version, Intent intent) {
        return client.frontDesk().deploy(TellerJars.PROGRAM, TellerJars.of(version), intent, Optional.empty());
    }

    private void tour(Teller first, Teller second) {
        int reached = ledger.reached();
        unfinished.add(client.future(first.tour(second))
                .thenAccept(visits -> visits.forEach(visit -> ledger.saw(visit, reached))));
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(dice.nextInt(choices.size()));
    }
}
