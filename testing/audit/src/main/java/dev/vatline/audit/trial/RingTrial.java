package dev.vatline.audit.trial;

import dev.vatline.audit.check.Answer;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Actor;
import dev.vatline.audit.vats.Bead;
import dev.vatline.audit.vats.Target;
import dev.vatline.client.Client;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A ring of objects is in use, though no vat or client holds it, while cycles are collected. Then it is garbage. */
public final class RingTrial {
    private static final int HOPS = 24;

    private RingTrial() {}

    public static Supplier<Evidence> run(Stage stage, Random random) {
        String name = stage.newName();
        Target end = stage.createTarget(name, random);
        // Closing the client lets go of the ring at once.
        try (Client client = Client.connect(stage.options(random))) {
            Supplier<Actor> anyActor =
                    () -> client.lookup(Stage.actorName(random.nextInt(stage.cast.size())), Actor.class);
            List<Bead> ring = Stream.generate(() -> client.await(anyActor.get().newBead(), Waiting.PATIENCE))
                    .limit(2 + random.nextInt(3))
                    .toList();
            for (int index = 0; index < ring.size(); index++) {
                client.await(ring.get(index).link(ring.get((index + 1) % ring.size())), Waiting.PATIENCE);
            }
            ring.getFirst().circle(HOPS, anyActor.get(), client.lookup(name, Target.class));
            Waiting.join(client.saved());
        }
        stage.awaitNotes(end, 1);
        return () -> new Answer(
                Claim.LIVE_CYCLES,
                "the notes that came out of the ring of " + name,
                1,
                stage.await(end.read()).size());
    }
}
