package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.Answer;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.SessionEvidence;
import dev.vatline.audit.cluster.Disk;
import dev.vatline.audit.cluster.Launcher;
import dev.vatline.audit.cluster.Node;
import dev.vatline.audit.cluster.Program;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Actor;
import dev.vatline.audit.vats.Note;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Player;
import dev.vatline.audit.vats.Target;
import dev.vatline.client.Client;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The life of one limited token: it is used, takes the place of another, and is revoked during a fault. */
public final class TokenDrill {
    /** The manual allows a node a few round trips to hear of a revocation. */
    private static final int GRACE_MILLIS = 3000;

    private static final Outcome NOT_ALLOWED = new Outcome("NOT_RUN", "NotAllowed");

    private final Stage stage;
    private final Random random;
    private final String name;
    private final String token;
    private volatile boolean isPastGrace;

    public TokenDrill(Stage stage, Random random) {
        this.stage = stage;
        this.random = random;
        name = stage.newName();
        token = create(name, name);
    }

    /** Only the listed names can be looked up, from Java and over HTTP, and nothing can be administered. */
    public void checkReach() {
        try (Client client = connect(token, stage.anyKernel(random))) {
            tryName(client, name + "/under", true);
            tryName(client, name + "-whole", true);
            tryName(client, name + "-whole-not", false);
            tryName(client, name, false);
            Blueprint player = Blueprint.of(Player.class).fromProgram(Program.NAME);
            Promise<?> made = Promise.of(client.create(name + "/new", Actor.class, player));
            List<String> types = List.of(
                    Stage.outcome(client, made).type(),
                    Stage.outcome(client, Promise.of(client.lookup(name + "/new", Actor.class)))
                            .type(),
                    Stage.outcome(client, client.end(name + "/under")).type());
            stage.expect(
                    Claim.TOKEN_REACH,
                    "creating a vat, looking for it, and ending one",
                    List.of("NotAllowed", "NoSuchVat", "NotAllowed"),
                    types);
        }
        int exitCode = stage.cluster
                .launcher
                .ask("token", "revoke", name, "--token-file", stage.cluster.tokenFile(name))
                .exitCode();
        stage.expect(Claim.TOKEN_REACH, "the exit code of revoking without the right", 1, exitCode);
        checkLimits();
    }

    /** An observer that may call one method sees the status, changes nothing, and calls no other by any way in. */
    private void checkLimits() {
        String vat = name + "/limited";
        Target target = stage.createTarget(vat, random);
        target.open();
        Launcher launcher = stage.cluster.launcher;
        Path file = stage.cluster.tokenFile(name + "-limited");
        launcher.run(
                "token", "create", name + "-limited", file, "--names", vat, "--methods", "read", "--role", "observe");
        String limited = Disk.read(file).strip();
        String take = WebTrials.call(vat, "take", 1);
        try (Client client = connect(limited, stage.anyKernel(random))) {
            Target reference = client.lookup(vat, Target.class);
            stage.expect(
                    Claim.TOKEN_REACH,
                    "an unlisted method from Java and in a keyed POST, and then the notes kept",
                    List.of(NOT_ALLOWED, 403, 0),
                    List.of(
                            Stage.outcome(client, reference.take(Note.numbered(0, 0))),
                            WebTrials.insist(stage, limited, vat, take, random)
                                    .getLast()
                                    .status(),
                            client.await(reference.read(), Waiting.PATIENCE).size()));
        }
        stage.expect(
                Claim.TOKEN_REACH,
                "whether an observer gets the status, and is refused a move",
                List.of(true, true),
                List.of(
                        launcher.json("status", "--json", "--token-file", file).has("nodes"),
                        launcher.ask("vats", "move", vat, "--kernel", 0, "--token-file", file)
                                .output()
                                .contains("right to operate")));
    }

    /** Takes what runs the revocation under a fault, and returns with the cluster whole. */
    public void checkRevocation(Consumer<Runnable> underFault) {
        checkHolder();
        List<CompletableFuture<String>> sockets = stage.cluster.members().stream()
                .map(node -> stage.web.openSocket(node, token))
                .toList();
        List<CompletableFuture<Boolean>> callers = IntStream.range(0, stage.cluster.kernels())
                .mapToObj(this::keepCalling)
                .toList();

        underFault.accept(this::revoke);
        Waiting.sleep(GRACE_MILLIS);
        isPastGrace = true;
        sockets.forEach(end -> stage.expect(Claim.REVOCATION, "whether a WebSocket was closed", true, end.isDone()));
        stage.cluster.members().forEach(node -> refusalBy(node).judge(stage.verdict));
        callers.forEach(ended -> stage.expect(Claim.REVOCATION, "whether a client ended", true, ended.join()));
        // No later restart or refill may bring it back.
        stage.unread.add(() -> verdict ->
                stage.cluster.members().forEach(node -> refusalBy(node).judge(verdict)));
    }

    /** A key outlives the token that it came with. Only one command comes between its uses, since keys soon expire. */
    private void checkHolder() {
        String keyed = name + "/keyed";
        stage.createTarget(keyed, random).open();
        String old = create(name + "-old", name);
        String stranger = create(name + "-other", name + "-other");
        post(old, keyed);
        stage.cluster.launcher.run("token", "revoke", name + "-old");
        stage.expect(Claim.TOKEN_HOLDER, "a key, from the same holder", "{\"result\":0}", post(token, keyed));
        stage.expect(Claim.TOKEN_HOLDER, "a key, from another holder", "{\"result\":1}", post(stranger, keyed));
    }

    /** Each node refuses the token at once, unless the command failed and named it. */
    private void revoke() {
        Launcher.Reply reply = stage.cluster.launcher.ask("token", "revoke", name);
        for (Node node : stage.cluster.members()) {
            if (reply.exitCode() == 0 || !reply.output().contains(node.name())) {
                refusalBy(node).judge(stage.verdict);
            }
        }
    }

    private void tryName(Client client, String vat, boolean isListed) {
        Target target = stage.createTarget(vat, random);
        target.open();
        Outcome outcome = Stage.outcome(client, client.lookup(vat, Target.class).take(Note.numbered(0, 0)));
        int status = WebTrials.insist(stage, token, vat, WebTrials.call(vat, "take", 1), random)
                .getLast()
                .status();
        stage.unread.add(() -> new Answer(
                Claim.TOKEN_REACH,
                "the outcome, the status and the notes kept, for " + vat,
                isListed ? List.of(Outcome.SUCCEEDED, 200, 2) : List.of(NOT_ALLOWED, 403, 0),
                List.of(outcome, status, stage.await(target.read()).size())));
    }

    /** A client sends notes until the grace is over, and then one more. Completes with whether it then ended. */
    private CompletableFuture<Boolean> keepCalling(int kernel) {
        String vat = name + "/" + kernel;
        Target target = stage.createTarget(vat, random);
        Client client = connect(token, kernel);
        Target reference = client.await(client.lookup(vat, Target.class), Waiting.PATIENCE);
        return Waiting.begin(() -> {
            List<Promise<Integer>> results = new ArrayList<>();
            boolean isLast;
            do {
                Waiting.sleep(100);
                isLast = isPastGrace;
                results.add(reference.take(Note.numbered(results.size(), 0)));
            } while (!isLast);
            boolean hasEnded = Waiting.comes(client.ended(), Waiting.PATIENCE);
            client.abort();
            List<Outcome> outcomes = results.stream()
                    .map(result -> Stage.outcome(client, result))
                    .toList();
            stage.unread.add(() -> new SessionEvidence(
                    Claim.REVOCATION, 0, outcomes.size() - 1, outcomes, stage.await(target.read())));
            return hasEnded;
        });
    }

    private Answer refusalBy(Node node) {
        int status = stage.web
                .post(node, token, null, WebTrials.call(name + "/keyed", "take", 1))
                .status();
        return new Answer(Claim.REVOCATION, "the status of a POST to " + node.name(), 401, status);
    }

    private String post(String secret, String vat) {
        return WebTrials.insist(stage, secret, vat, WebTrials.call(vat, "take", 0), random)
                .getLast()
                .body();
    }

    private Client connect(String secret, int kernel) {
        return Client.connect(stage.options(random).withToken(secret).onKernel(kernel));
    }

    private String create(String tokenName, String holder) {
        return stage.cluster.createToken(tokenName, holder, name + "/*," + name + "-whole");
    }
}
