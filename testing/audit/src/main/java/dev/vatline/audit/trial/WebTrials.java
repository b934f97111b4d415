package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.check.PostEvidence;
import dev.vatline.audit.check.PostEvidence.Kind;
import dev.vatline.audit.check.SessionEvidence;
import dev.vatline.audit.check.WebReply;
import dev.vatline.audit.cluster.Node;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Actor;
import dev.vatline.audit.vats.Note;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Player;
import dev.vatline.audit.vats.Target;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Trials through the nodes' web ports. */
public final class WebTrials {
    private static final List<Kind> REQUESTS =
            List.of(Kind.KEYED, Kind.KEYED, Kind.KEYED, Kind.KEYED_FAILURE, Kind.UNKEYED, Kind.UNKEYED);
    private static final int NOTES = 30;

    /** What the JavaScript caller prints. */
    private record Script(boolean isBroken, int saved, List<Outcome> outcomes, List<Integer> calledBack) {}

    private WebTrials() {}

    /**
     * The calls wait behind a promise for a while, so faults find them under way. Two callers at once send each keyed
     * one to any node until it is answered, and then a third does.
     */
    public static Supplier<Evidence> posts(Stage stage, Random random) {
        return posts(stage, random, 0);
    }

    /** The third caller comes this much later. */
    public static Supplier<Evidence> posts(Stage stage, Random random, int pauseMillis) {
        String name = stage.newName();
        Target target = stage.createTarget(name, random);
        Instant expiry = Instant.now().plus(Stage.KEY_LIFETIME);
        List<PostEvidence.Request> requests = new ArrayList<>();
        List<CompletableFuture<?>> callers = new ArrayList<>();
        for (Kind kind : REQUESTS) {
            String key = name + "/" + requests.size();
            String json = call(name, kind == Kind.KEYED_FAILURE ? "takeAndFail" : "take", requests.size());
            List<WebReply> replies = new CopyOnWriteArrayList<>();
            requests.add(new PostEvidence.Request(kind, replies));
            if (kind == Kind.UNKEYED) {
                callers.add(Waiting.begin(
                        () -> replies.add(stage.web.post(stage.anyNode(random), stage.token, null, json))));
            } else {
                Supplier<Boolean> caller = () -> replies.addAll(insist(stage, stage.token, key, json, random));
                callers.add(Waiting.begin(caller));
                callers.add(Waiting.begin(caller)
                        .thenRun(() -> Waiting.sleep(pauseMillis))
                        .thenApply(_ -> caller.get()));
            }
        }
        Waiting.sleep(random.nextInt(1500));
        target.open();
        callers.forEach(CompletableFuture::join);
        String other = call(name, "take", requests.size());
        requests.add(new PostEvidence.Request(Kind.KEY_TAKEN, insist(stage, stage.token, name + "/0", other, random)));
        if (Instant.now().isAfter(expiry)) {
            System.out.println("The POSTs to " + name + " took longer than a key lasts, so one may rightly run again.");
        }
        requests.forEach(request -> noteAbandoned(stage, name, request));
        return () -> new PostEvidence(requests, stage.await(target.read()));
    }

    /** The package {@code capnweb} sends notes, over a socket or in a batch, and is called back over the socket. */
    public static Supplier<Evidence> javaScript(Stage stage, Random random) {
        String name = stage.newName();
        Target target = stage.createTarget(name, random);
        stage.create(name + "/actor", Actor.class, Blueprint.of(Player.class), stage.anyKernel(random));
        boolean isBatch = random.nextInt(4) == 0;
        Node node = stage.anyNode(random);
        Optional<ProcessHandle> serving = node.process().filter(_ -> isServing(stage, node, name));
        String plan = JsonMapper.shared()
                .writeValueAsString(
                        Map.of("vat", name, "notes", NOTES, "openAt", random.nextInt(NOTES), "isBatch", isBatch));
        JsonNode printed = stage.web.runJavaScript(node, stage.token, plan);
        Script script = JsonMapper.shared().treeToValue(printed, Script.class);
        target.open();

        int calls = script.isBroken || isBatch ? script.calledBack.size() : NOTES;
        stage.expect(
                Claim.JAVASCRIPT,
                "calls on its object",
                IntStream.range(0, calls).boxed().toList(),
                script.calledBack);
        if (script.isBroken && !isBatch) {
            // The call that fills its inbox fails once its session has expired.
            stage.abandoned.add("VatEnded");
        }
        if (script.isBroken && script.saved > 0) {
            stage.verdict.saw(Claim.SAW_SOCKET_END);
        }
        serving.ifPresent(process -> stage.expect(
                Claim.JAVASCRIPT_RIDES_OUT,
                "whether it went on while " + node.name() + " lived: " + printed,
                true,
                !script.isBroken || Waiting.comes(process.onExit(), Duration.ofSeconds(15))));
        int atLeast = script.isBroken ? script.saved : NOTES;
        return () -> new SessionEvidence(Claim.JAVASCRIPT, atLeast, NOTES, script.outcomes, stage.await(target.read()));
    }

    /** A request for a numbered note, by way of a promise that the target resolves once it is open. */
    static String call(String vat, String method, int id) {
        Map<String, Object> then = Map.of("method", method, "arguments", List.of(Note.numbered(id, 0)));
        return JsonMapper.shared().writeValueAsString(Map.of("vat", vat, "method", "gate", "then", List.of(then)));
    }

    /** Sends a keyed request to one node after another until it is answered, and returns every reply. */
    static List<WebReply> insist(Stage stage, String token, String key, String json, Random random) {
        List<WebReply> replies = new ArrayList<>();
        Waiting.poll(
                100,
                () -> replies.add(stage.web.post(stage.anyNode(random), token, key, json)),
                _ -> !replies.getLast().callsForRetry());
        return replies;
    }

    private static void noteAbandoned(Stage stage, String vat, PostEvidence.Request request) {
        Optional<String> failure = switch (request.kind()) {
            case KEYED_FAILURE -> Optional.of("vat " + vat + ", Target.takeAndFail");
            case KEY_TAKEN -> Optional.of(vat + "/0");
            case KEYED, UNKEYED -> Optional.empty();
        };
        request.replies().stream()
                .filter(WebReply::callsForRetry)
                .forEach(_ -> failure.ifPresent(stage.abandoned::add));
        if (request.kind() == Kind.KEY_TAKEN) {
            Node answerer = stage.cluster.node(request.replies().getLast().node());
            var _ = answerer.process()
                    .map(ProcessHandle::onExit)
                    .orElseGet(() -> CompletableFuture.completedFuture(null))
                    .orTimeout(5, TimeUnit.SECONDS)
                    .thenRun(() -> failure.ifPresent(stage.answeredLast::add));
        }
    }

    private static boolean isServing(Stage stage, Node node, String vat) {
        String json = JsonMapper.shared().writeValueAsString(Map.of("vat", vat, "method", "read"));
        return stage.web.post(node, stage.token, null, json).status() == 200;
    }
}
