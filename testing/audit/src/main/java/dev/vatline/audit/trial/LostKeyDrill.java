package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.WebReply;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Recorder;
import dev.vatline.audit.vats.Target;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;

/** Keyed POSTs and a named session are used before kernels are lost, and again once those are abandoned. */
final class LostKeyDrill {
    private static final int KEYS = 30;
    private static final int KEY_LOST = 410;

    private final Stage stage;
    private final Random random;
    private final String name;
    private final Instant expiry = Instant.now().plus(Stage.KEY_LIFETIME);
    private final List<WebReply> first;

    /** Uses the keys, on a vat that will survive. */
    LostKeyDrill(Stage stage, Random random, int lostKernel) {
        this.stage = stage;
        this.random = random;
        name = stage.newName();
        stage.create(name, Target.class, Blueprint.of(Recorder.class, Optional.empty()), 0)
                .open();
        first = postAll();
        Client client = Client.connect(session().onKernel(lostKernel));
        client.await(client.lookup(name, Target.class), Waiting.PATIENCE);
        client.abort();
    }

    /** No call runs again: its key is either kept or refused. A kept one that has expired by now proves nothing. */
    void repeat() {
        List<WebReply> second = postAll();
        boolean mayHaveExpired = Instant.now().isAfter(expiry);
        for (int key = 0; key < KEYS; key++) {
            WebReply reply = second.get(key);
            if (reply.status() != KEY_LOST && !mayHaveExpired) {
                expect("key " + key + " again", first.get(key).body(), reply.body());
            }
        }
        expect("whether a key was refused", true, second.stream().anyMatch(reply -> reply.status() == KEY_LOST));
        expect("using the lost session's name", "KeyLost", resume());
    }

    void repeatOnceForgotten() {
        postAll().forEach(reply -> expect("the status of " + reply + " once keys are forgotten", 200, reply.status()));
        expect("using the lost session's name once keys are forgotten", "", resume());
    }

    private List<WebReply> postAll() {
        return IntStream.range(0, KEYS)
                .mapToObj(key -> Waiting.begin(() -> WebTrials.insist(
                        stage, stage.token, name + "/" + key, WebTrials.call(name, "take", key), random)))
                .toList()
                .stream()
                .map(replies -> replies.join().getLast())
                .toList();
    }

    private String resume() {
        try (Client client = Client.connect(session())) {
            client.await(client.lookup(name, Target.class), Waiting.PATIENCE);
            return "";
        } catch (Failure failure) {
            return failure.type();
        }
    }

    private ClientOptions session() {
        return stage.cluster.clientOptions("eu").named(name);
    }

    private void expect(String question, Object due, Object given) {
        stage.expect(Claim.LOST_KEYS, question, due, given);
    }
}
