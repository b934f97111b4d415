package dev.vatline.audit.trial;

import static dev.vatline.audit.cluster.Waiting.PATIENCE;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.BooksEvidence;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.check.InboxEvidence;
import dev.vatline.audit.check.MomentEvidence;
import dev.vatline.audit.check.SessionEvidence;
import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Disk;
import dev.vatline.audit.cluster.Launcher;
import dev.vatline.audit.cluster.Newcomer;
import dev.vatline.audit.cluster.Program;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.cluster.Web;
import dev.vatline.audit.vats.Actor;
import dev.vatline.audit.vats.Inbox;
import dev.vatline.audit.vats.Note;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Player;
import dev.vatline.audit.vats.Target;
import dev.vatline.audit.vats.Teller;
import dev.vatline.audit.vats.Till;
import dev.vatline.client.Client;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Work that is under way when a backup is taken, and that is finished both in the old cluster and in a restored one. */
public final class BackupDrill {
    private static final int HELD_NOTES = 30;
    private static final int CALLBACKS = 5;

    private final Stage stage;
    private final Random random;
    private final String name;
    private final Path folder;
    private final Client keeper;
    private final int tellers;
    private final List<InboxEvidence.Call> unanswered = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Integer> answer = new CompletableFuture<>();
    private final AtomicInteger sent = new AtomicInteger();
    private final CompletableFuture<?> sending;
    private volatile boolean isOver;
    private int answeredBefore;
    private int sentByEnd;
    private Set<Long> laterIds = Set.of();

    /** Sets the work going. */
    public BackupDrill(Stage stage, Random random) {
        this.stage = stage;
        this.random = random;
        name = stage.newName();
        folder = stage.cluster.folder().resolve("backup-" + name);
        tellers = stage.cluster.kernels();
        List<Teller> all = IntStream.range(0, tellers)
                .mapToObj(kernel -> stage.create(name + "/" + kernel, Teller.class, Blueprint.of(Till.class), kernel))
                .toList();
        IntStream.range(0, tellers).forEach(self -> stage.await(all.get(self).meet(self, all)));
        all.forEach(Teller::start);

        stage.createTarget(name + "/held", random);
        Target gate = ClientTrials.closedGate(stage.client, name + "/held");
        IntStream.range(0, HELD_NOTES).forEach(id -> gate.tell(Note.numbered(id, 0)));
        Waiting.join(stage.client.saved());

        keeper = Client.connect(stage.options(random).named(name));
        stage.create(name + "/actor", Actor.class, Blueprint.of(Player.class), stage.anyKernel(random));
        fill(keeper, unanswered, answer);
        Waiting.poll(100, unanswered::size, calls -> calls == CALLBACKS);

        stage.createTarget(name + "/posted", random).open();
        post(stage.cluster, stage.token);

        stage.createTarget(name + "/keyed", random);
        sending = Waiting.start(() -> {
            while (!isOver) {
                keeper.await(send(keeper, sent.getAndIncrement(), MomentEvidence.BEFORE_RESTORE), PATIENCE);
                Waiting.sleep(20);
            }
        });
        Waiting.sleep(1500);
    }

    /** Returns whether the command said that the backup is complete. */
    public boolean backUp() {
        answeredBefore = sent.get() - 1;
        Launcher.Reply reply = stage.cluster.launcher.ask("backup", folder);
        sentByEnd = sent.get();
        if (reply.exitCode() != 0) {
            stage.expect(Claim.BACKUP_FAILURE, "the files after " + reply, List.of(), Disk.files(folder));
        }
        return reply.exitCode() == 0;
    }

    /** The backup must have cost the old cluster nothing. */
    public void finishInOldCluster() {
        Waiting.poll(100, sent::get, count -> count > sentByEnd + 3);
        isOver = true;
        Waiting.join(sending);
        answer.complete(1);
        keeper.close();
        laterIds = Set.copyOf(issueIds(stage.client));
        finish(stage.client, Claim.EXACTLY_ONCE);
    }

    /** Returns the restored cluster, still running. */
    public Cluster finishInRestoredCluster() {
        Cluster restored = stage.cluster.restore(folder);
        replaceAFounder(restored);
        List<String> tokens = restored.launcher.json("token", "list", "--json").findValuesAsString("name");
        stage.expect(Claim.RESTORED_SESSIONS, "the tokens", List.of("admin"), tokens);
        String token = Stage.createCallersToken(restored);
        try (Client client =
                Client.connect(restored.clientOptions("eu").withToken(token).named(name))) {
            List<Long> repeated = issueIds(client).stream()
                    .filter(laterIds::contains)
                    .limit(10)
                    .toList();
            stage.expect(Claim.UNIQUE_IDS, "the ids that a restored cluster gave again", List.of(), repeated);
            finish(client, Claim.BACKUP_CUT);

            List<InboxEvidence.Call> again = new CopyOnWriteArrayList<>();
            client.await(fill(client, again, CompletableFuture.completedFuture(1)), PATIENCE);
            stage.expect(Claim.RESTORED_SESSIONS, "the calls on a published object", unanswered, again);

            sendAgain(client);
            Target keyed = client.lookup(name + "/keyed", Target.class);
            keep(new MomentEvidence(answeredBefore, sentByEnd, sent.get(), client.await(keyed.read(), PATIENCE)));
        }
        stage.expect(Claim.RESTORED_SESSIONS, "a keyed POST, again", "{\"result\":0}", post(restored, token));
        // The cut may have fallen in the middle of an upgrade or a rollback, which must not block the next.
        Launcher.Reply upgrade = Waiting.poll(
                1000,
                () -> restored.launcher.ask(
                        "upgrade", stage.program.secondJar(), "--name", Program.NAME, "--allow-removals"),
                reply -> reply.exitCode() == 0);
        stage.expect(Claim.BACKUP_CUT, "the exit code of an upgrade: " + upgrade, 0, upgrade.exitCode());
        return restored;
    }

    /** Spoils the backup, so it comes last. */
    public void checkDamageIsFound() {
        String damage = Disk.damage(folder, random);
        int exitCode = stage.cluster.launcher.ask("restore", folder, "--check").exitCode();
        stage.expect(Claim.BACKUP_FAILURE, "the exit code of a check, with a bit flipped in " + damage, 1, exitCode);
    }

    /** The new node has no part of the backup, and must get its replicas from the others. */
    private static void replaceAFounder(Cluster restored) {
        Newcomer newcomer = restored.prepare("eu-4", "eu");
        newcomer.start();
        restored.launcher.run("nodes", "add", "eu-4", "eu", newcomer.node.address());
        restored.awaitWhole();
        restored.join(newcomer.node);
        restored.launcher.run("nodes", "drain", "eu-1");
        restored.leave("eu-1");
        restored.awaitWhole();
    }

    private void finish(Client client, Claim claim) {
        List<Teller> all = tellers(client);
        all.forEach(teller -> client.await(teller.stop(), PATIENCE));
        Waiting.poll(
                500,
                () -> read(client, all),
                books -> books.stream().allMatch(own -> own.answers() >= own.rounds() * tellers));
        keep(new BooksEvidence(claim, read(client, all)));

        Target held = client.lookup(name + "/held", Target.class);
        held.open();
        Stage.outcome(client, held.reach(HELD_NOTES));
        keep(new SessionEvidence(claim, HELD_NOTES, HELD_NOTES, List.of(), client.await(held.read(), PATIENCE)));
    }

    private Promise<List<Integer>> fill(
            Client client, List<InboxEvidence.Call> calls, CompletableFuture<Integer> result) {
        Inbox inbox = client.publish("inbox", Inbox.class, number -> {
            calls.add(new InboxEvidence.Call(number, client.callId()));
            return client.promise(result);
        });
        return client.once(
                "fill", () -> client.lookup(name + "/actor", Actor.class).fill(inbox, CALLBACKS));
    }

    private String post(Cluster cluster, String token) {
        String json = WebTrials.call(name + "/posted", "take", 0);
        Web web = cluster.newWeb();
        return Waiting.poll(
                        100,
                        () -> web.post(cluster.members().getFirst(), token, name, json),
                        reply -> !reply.callsForRetry())
                .body();
    }

    /** A key that the backup has refuses a note with another stamp, and still answers its own. */
    private void sendAgain(Client client) {
        List<Promise<Integer>> results = IntStream.range(0, sent.get())
                .mapToObj(id -> send(client, id, MomentEvidence.AFTER_RESTORE))
                .toList();
        for (int id = 0; id < results.size(); id++) {
            boolean isKept = Stage.outcome(client, results.get(id)).equals(new Outcome("NOT_RUN", "KeyReused"));
            client.await(isKept ? send(client, id, MomentEvidence.BEFORE_RESTORE) : results.get(id), PATIENCE);
        }
    }

    private Promise<Integer> send(Client client, int id, long stamp) {
        return client.once(
                "key-" + id, () -> client.lookup(name + "/keyed", Target.class).take(new Note(id, stamp, false, "")));
    }

    /** Enough that the two clusters' ranges would overlap, if the restored one went on from the cut. */
    private List<Long> issueIds(Client client) {
        return tellers(client).stream()
                .flatMap(teller -> client.await(teller.issue(50_000), PATIENCE).stream())
                .toList();
    }

    private List<Teller> tellers(Client client) {
        return IntStream.range(0, tellers)
                .mapToObj(kernel -> client.lookup(name + "/" + kernel, Teller.class))
                .toList();
    }

    private static List<Teller.Books> read(Client client, List<Teller> all) {
        return all.stream().map(teller -> client.await(teller.read(), PATIENCE)).toList();
    }

    private void keep(Evidence evidence) {
        stage.unread.add(() -> evidence);
    }
}
