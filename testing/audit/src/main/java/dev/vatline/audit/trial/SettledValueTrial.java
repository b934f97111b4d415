package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.audit.check.Answer;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Strongroom;
import dev.vatline.audit.vats.Vault;
import dev.vatline.audit.vats.Vault.Mark;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One turn passes a settled promise of a large array in many calls, which together mention 4 to 16 MiB. */
public final class SettledValueTrial {
    private static final int MEBIBYTE = 1 << 20;

    private SettledValueTrial() {}

    public static Supplier<Evidence> run(Stage stage, Random random) {
        Waiting.sleep(2000);
        List<String> names = Stream.generate(stage::newName).limit(2).toList();
        List<Vault> vaults = names.stream()
                .map(name -> stage.create(name, Vault.class, Blueprint.of(Strongroom.class), stage.anyKernel(random)))
                .toList();
        Vault giver = vaults.getFirst();
        Vault taker = vaults.getLast();
        long seed = random.nextLong();
        int length = random.nextInt(32 * 1024, 300 * 1024);
        int calls = random.nextInt(4 * MEBIBYTE, 16 * MEBIBYTE) / length;
        stage.await(giver.make(seed, length, false));
        int last = stage.await(giver.share(giver.fetch(0), taker, calls));
        List<Mark> due = Collections.nCopies(calls, Mark.of(Vault.noise(seed, length)));
        return () -> new Answer(
                Claim.SETTLED_VALUES,
                "the last position in " + names + ", and what came",
                List.of(calls - 1, due),
                List.of(last, stage.await(taker.read())));
    }
}
