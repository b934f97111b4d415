package dev.vatline.audit.trial;

import static dev.vatline.audit.cluster.Waiting.PATIENCE;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.audit.check.Answer;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.check.Verdict;
import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Node;
import dev.vatline.audit.cluster.Program;
import dev.vatline.audit.cluster.Web;
import dev.vatline.audit.vats.Actor;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Player;
import dev.vatline.audit.vats.Recorder;
import dev.vatline.audit.vats.Target;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What trials share: a cluster, a client in its region {@code eu}, and an actor in each founding kernel. */
public final class Stage {
    public static final int HARD_CAP_BYTES = 512 * 1024;
    public static final Duration KEY_LIFETIME = Duration.ofSeconds(60);

    public final Cluster cluster;
    public final Program program;
    public final Client client;
    public final Verdict verdict;
    /** The evidence that is to be read after the last fault. */
    public final Queue<Supplier<Evidence>> unread = new ConcurrentLinkedQueue<>();

    /** See {@link dev.vatline.audit.cluster.Tables#checkNothingFailedUnseen}. */
    public final Queue<String> abandoned = new ConcurrentLinkedQueue<>();

    public final Queue<String> answeredLast = new ConcurrentLinkedQueue<>();

    final Web web;
    /** Callers do not use the first token, which a node knows even with an empty disk. */
    final String token;

    final List<Actor> cast;
    final Set<String> unmovable = ConcurrentHashMap.newKeySet();
    final Map<String, Object> moveLocks = new ConcurrentHashMap<>();
    volatile String newestVat = actorName(0);
    private final AtomicInteger names = new AtomicInteger();

    public Stage(Cluster cluster, Program program, Verdict verdict) {
        this.cluster = cluster;
        this.program = program;
        web = cluster.newWeb();
        token = createCallersToken(cluster);
        this.verdict = verdict;
        // In one region, kernel 2 is led by eu-2, which has quick paths to both of the others.
        client = Client.connect(cluster.clientOptions("eu").onKernel(2));
        cast = IntStream.range(0, cluster.kernels())
                .mapToObj(kernel -> createActor(kernel, kernel))
                .collect(Collectors.toCollection(CopyOnWriteArrayList::new));
        introduceActors();
    }

    /** Makes these actors anew, under their old names. */
    void replaceActors(List<Integer> indexes, Random random) {
        indexes.forEach(index -> cast.set(index, createActor(index, anyKernel(random))));
        introduceActors();
    }

    static String actorName(int index) {
        return "actor-" + index;
    }

    private Actor createActor(int index, int kernel) {
        return create(actorName(index), Actor.class, Blueprint.of(Player.class), kernel);
    }

    private void introduceActors() {
        cast.forEach(actor -> await(actor.meet(List.copyOf(cast))));
    }

    <T extends Remote> T settled(T reference) {
        return client.await(reference, PATIENCE);
    }

    /** Records what the manual says that something gives, and what it gave. */
    public void expect(Claim claim, String question, Object due, Object given) {
        unread.add(() -> new Answer(claim, question, due, given));
    }

    public <T extends @Nullable Object> T await(Promise<T> promise) {
        return client.await(promise, PATIENCE);
    }

    String newName() {
        return "audit-" + names.incrementAndGet();
    }

    /** For a client in any region. */
    ClientOptions options(Random random) {
        return cluster.clientOptions(anyNode(random).region()).withToken(token);
    }

    <T extends Remote> T create(String name, Class<T> type, Blueprint blueprint, int kernel) {
        T vat = settled(
                client.create(name, type, blueprint.fromProgram(Program.NAME).onKernel(kernel)));
        newestVat = name;
        return vat;
    }

    Target createTarget(String name, Random random) {
        return create(name, Target.class, Blueprint.of(Recorder.class, Optional.empty()), anyKernel(random));
    }

    int anyKernel(Random random) {
        return cluster.anyKernel(random);
    }

    Node anyNode(Random random) {
        List<Node> members = cluster.members();
        return members.get(random.nextInt(members.size()));
    }

    Actor anyActor(Random random) {
        return cast.get(random.nextInt(cast.size()));
    }

    /** Waits for a target's notes. If they do not come, its receipts will show which are missing. */
    void awaitNotes(Target target, int notes) {
        Outcome outcome = outcome(client, target.reach(notes));
        verdict.check(
                Claim.COMPLETION,
                outcome.equals(Outcome.SUCCEEDED),
                () -> "waiting for " + notes + " notes: " + outcome);
    }

    static String createCallersToken(Cluster cluster) {
        return cluster.createToken("caller", "caller", "*");
    }

    static Outcome outcome(Client holder, Promise<?> result) {
        try {
            holder.await(result, PATIENCE);
            return Outcome.SUCCEEDED;
        } catch (Failure failure) {
            return Outcome.of(failure);
        }
    }
}
