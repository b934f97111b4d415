package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Caller;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.Answer;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.check.TopicEvidence;
import dev.vatline.audit.check.WebReply;
import dev.vatline.audit.cluster.Disk;
import dev.vatline.audit.cluster.Launcher;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.versions.Books;
import dev.vatline.client.Client;
import dev.vatline.values.topic.Batch;
import dev.vatline.values.topic.Story;
import dev.vatline.values.topic.Subscriber;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** A narrow token's keyed requests make two vats emit, while those move. Some requests are undone. */
public final class EventTrial implements Trial {
    private static final String HOLDER = "ann";
    private static final int REQUESTS = 24;
    private static final int UNDONE_EVERY = 7;

    private final Subscribers subscribers;
    private final String token;

    public EventTrial(Stage stage, Subscribers subscribers) {
        this.subscribers = subscribers;
        token = stage.cluster.createToken(HOLDER, HOLDER, "audit-*");
    }

    @Override
    public Supplier<Evidence> run(Stage stage, Random random) {
        String first = stage.newName();
        String second = stage.newName();
        createPair(stage, first, second, random);
        List<String> keys = IntStream.range(0, REQUESTS)
                .mapToObj(number -> first + "/" + number)
                .toList();
        try (Client client = Client.connect(stage.options(random).withToken(token))) {
            Books books = client.lookup(first, Books.class);
            List<Promise<Caller>> results = new ArrayList<>();
            for (String key : keys) {
                boolean isUndone = isUndone(keys, key);
                results.add(client.once(key, () -> books.post(key, isUndone)));
                if (results.size() % (REQUESTS / 3) == 0) {
                    MoveTrial.move(stage, random.nextBoolean() ? first : second, stage.anyKernel(random));
                }
            }
            for (String key : keys) {
                Promise<Caller> result = results.get(keys.indexOf(key));
                String certainty = Stage.outcome(client, result).certainty();
                stage.expect(
                        Claim.CALLER,
                        "the caller that " + second + " saw for " + key,
                        isUndone(keys, key) ? "THREW" : new Caller(HOLDER, Optional.of(key), false),
                        result.succeeded() ? result.get() : certainty);
            }
        }
        List<String> kept = keys.stream().filter(key -> !isUndone(keys, key)).toList();
        for (String subscriber : Subscribers.NAMES) {
            for (String vat : List.of(first, second)) {
                stage.unread.add(() -> new TopicEvidence(
                        subscriber, vat, kept, HOLDER, vat.equals(first), subscribers.entriesOf(subscriber, vat)));
            }
        }
        return () -> new Answer(
                Claim.HISTORY,
                "the stories of " + first,
                keys.stream()
                        .map(key -> storyDue(key, first, second, isUndone(keys, key)))
                        .toList(),
                keys.stream().map(key -> storyOf(stage, key)).toList());
    }

    /** The token that sent a request can neither read its story or its entries, nor say that another sent it. */
    public void checkNarrowToken(Stage stage, Random random) {
        String vat = stage.newName();
        createPair(stage, vat, stage.newName(), random);
        String json = JsonMapper.shared()
                .writeValueAsString(Map.of("vat", vat, "method", "post", "arguments", List.of("admin", false)));
        WebReply posted = WebTrials.insist(stage, token, vat, json, random).getLast();
        stage.expect(
                Claim.CALLER,
                "the holder and the key of a POST",
                List.of(HOLDER, vat),
                List.of("holder", "key").stream()
                        .map(JsonMapper.shared().readTree(posted.body()).path("result")::path)
                        .map(part -> part.asString(""))
                        .toList());
        String forged = json.replaceFirst("\\{", "{\"caller\": {\"holder\": \"admin\", \"isDirect\": true}, ");
        WebReply answer =
                WebTrials.insist(stage, token, vat + "/forged", forged, random).getLast();
        stage.expect(
                Claim.CALLER,
                "whether a POST can name its caller: " + answer,
                false,
                answer.body().contains("\"admin\""));

        Launcher launcher = stage.cluster.launcher;
        Path auditor = stage.cluster.tokenFile("auditor");
        Path observer = stage.cluster.tokenFile("observer");
        launcher.run("token", "create", "auditor", auditor, "--role", "history");
        launcher.run("token", "create", "observer", observer, "--role", "observe", "--names", "*");
        Supplier<Integer> turns = () -> launcher.json("history", vat, "--json", "--token-file", auditor)
                .path("turns")
                .size();
        stage.expect(
                Claim.HISTORY, "the turns that an auditor reads", 2, Waiting.poll(200, turns, count -> count >= 2));
        String reader = Subscribers.NAMES.getLast();
        for (Path file : List.of(stage.cluster.tokenFile(HOLDER), observer)) {
            String secret = Disk.read(file).strip();
            try (Client client = Client.connect(stage.options(random).withToken(secret))) {
                stage.expect(
                        Claim.HISTORY_RIGHT,
                        "reading a story in Java, subscribing, and sending a subscriber entries, with " + file,
                        List.of("NotAllowed", "NotAllowed", "NOT_RUN"),
                        List.of(
                                Stage.outcome(client, client.frontDesk().history(vat, Optional.empty()))
                                        .type(),
                                Stage.outcome(client, client.frontDesk().changeSubscriber(Books.TOPIC, vat, true))
                                        .type(),
                                Stage.outcome(
                                                client,
                                                client.lookup(reader, Subscriber.class)
                                                        .receive(Batch.of(Books.TOPIC, List.of())))
                                        .certainty()));
            }
            stage.expect(
                    Claim.HISTORY_RIGHT,
                    "the exit code of history, and the status of reading a topic, with " + file,
                    List.of(1, 403),
                    List.of(
                            launcher.ask("history", vat, "--token-file", file).exitCode(),
                            stage.web
                                    .post(
                                            stage.anyNode(random),
                                            "/subscribers/" + reader,
                                            secret,
                                            null,
                                            "{\"acknowledge\": [], \"wait\": 0}")
                                    .status()));
        }
    }

    private static void createPair(Stage stage, String first, String second, Random random) {
        Blueprint clerk = Blueprint.of(Books.Clerk.class);
        Books other = stage.create(second, Books.class, clerk, stage.anyKernel(random));
        stage.await(
                stage.create(first, Books.class, clerk, stage.anyKernel(random)).pairWith(other));
    }

    private static boolean isUndone(List<String> keys, String key) {
        return keys.indexOf(key) % UNDONE_EVERY == 3;
    }

    private static List<String> storyDue(String key, String first, String second, boolean isUndone) {
        String post = line(
                first,
                "post",
                List.of(key, isUndone),
                isUndone ? Story.Ending.FAILED : Story.Ending.WENT_ON,
                HOLDER,
                true);
        return isUndone
                ? List.of(post)
                : List.of(post, line(second, "mirror", List.of(key), Story.Ending.RETURNED, HOLDER, false));
    }

    private static List<String> storyOf(Stage stage, String key) {
        return stage.await(stage.client.frontDesk().history(key, Optional.empty())).turns().stream()
                .sorted(Comparator.comparingInt(Story.Turn::depth))
                .map(turn -> line(
                        turn.vat(),
                        turn.method(),
                        String.valueOf(turn.arguments()),
                        turn.ending(),
                        String.valueOf(turn.holder()),
                        turn.isDirect()))
                .toList();
    }

    private static String line(
            String vat, String method, Object arguments, Story.Ending ending, String holder, boolean isDirect) {
        return "%s%s %s.%s%s %s".formatted(isDirect ? "" : "for ", holder, vat, method, arguments, ending);
    }
}
