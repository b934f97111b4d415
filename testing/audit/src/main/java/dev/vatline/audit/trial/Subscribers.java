package dev.vatline.audit.trial;

import dev.vatline.api.Event;
import dev.vatline.audit.check.TopicEvidence.Entry;
import dev.vatline.audit.check.WebReply;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.versions.Books;
import dev.vatline.client.Client;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Two readers of the audit's topic, each with a token of its own: one in Java and one over HTTP. That one leaves some batches unacknowledged. */
public final class Subscribers {
    static final List<String> NAMES = List.of("java-reader", "web-reader");

    private static final int DROPS_ONE_IN = 8;

    private final Stage stage;
    private final Map<List<String>, List<Entry>> received = new HashMap<>();
    private final Client client;
    private final CompletableFuture<Void> polling;
    private volatile boolean isOver;

    public Subscribers(Stage stage, Random random) {
        this.stage = stage;
        List<String> tokens = NAMES.stream().map(this::subscribe).toList();
        client = Client.connect(stage.options(random).withToken(tokens.getFirst()));
        var _ = client.subscribe(NAMES.getFirst(), Books.Posting.class, this::take);
        Random webDice = new Random(random.nextLong());
        polling = Waiting.start(() -> poll(tokens.getLast(), webDice));
    }

    private String subscribe(String name) {
        stage.cluster.launcher.run("topics", "subscribe", Books.TOPIC, name);
        return stage.cluster.createToken(name, name, "serve:" + name);
    }

    synchronized List<Entry> entriesOf(String subscriber, String vat) {
        return List.copyOf(received.getOrDefault(List.of(subscriber, vat), List.of()));
    }

    /** Waits until nothing has come for a while, so that a late or invented entry shows. */
    public void finish() {
        for (long before = -1; before != count(); Waiting.sleep(8000)) {
            before = count();
        }
        isOver = true;
        Waiting.join(polling);
        for (String name : NAMES) {
            stage.cluster.launcher.run("topics", "unsubscribe", Books.TOPIC, name);
        }
        client.close();
        NAMES.forEach(name -> stage.await(stage.client.end(name)));
    }

    private synchronized long count() {
        return received.values().stream().mapToLong(List::size).sum();
    }

    private void take(List<Event<Books.Posting>> events) {
        for (Event<Books.Posting> event : events) {
            List<Object> caller = event.caller()
                    .map(it -> List.<Object>of(it.holder(), it.key().orElse(""), it.isDirect()))
                    .orElse(List.of());
            note(
                    NAMES.getFirst(),
                    event.vat(),
                    new Entry(
                            event.id().toString(),
                            event.number(),
                            event.item().key(),
                            event.item().count(),
                            caller));
        }
    }

    private void poll(String token, Random dice) {
        String acknowledged = "[]";
        while (!isOver) {
            String request = "{\"acknowledge\": %s, \"wait\": 1}".formatted(acknowledged);
            WebReply reply =
                    stage.web.post(stage.anyNode(dice), "/subscribers/" + NAMES.getLast(), token, null, request);
            if (reply.status() != 200) {
                Waiting.sleep(100);
                continue;
            }
            JsonNode answer = JsonMapper.shared().readTree(reply.body());
            for (JsonNode event : answer.required("events")) {
                JsonNode caller = event.path("caller");
                note(
                        NAMES.getLast(),
                        event.required("vat").asString(),
                        new Entry(
                                event.required("id").asString(),
                                event.required("number").asLong(),
                                event.required("item").required("key").asString(),
                                event.required("item").required("count").asLong(),
                                List.of(
                                        caller.path("holder").asString(""),
                                        caller.path("key").asString(""),
                                        caller.path("isDirect").asBoolean(false))));
            }
            acknowledged = dice.nextInt(DROPS_ONE_IN) == 0
                    ? "[]"
                    : answer.required("acknowledge").toString();
        }
    }

    private synchronized void note(String subscriber, String vat, Entry entry) {
        received.computeIfAbsent(List.of(subscriber, vat), _ -> new ArrayList<>())
                .add(entry);
    }
}
