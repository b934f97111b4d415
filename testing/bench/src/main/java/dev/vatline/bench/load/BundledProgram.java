package dev.vatline.bench.load;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.client.Client;
import dev.vatline.examples.settlement.Branch;
import dev.vatline.runtime.program.Jar;
import dev.vatline.simulator.ProgramJars;
import dev.vatline.values.directory.FrontDesk;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A program that comes with Vatline. It is deployed as any user's is, with every check and limit. */
public final class BundledProgram {
    /** The generators of one run may have different builds, whose vats must find each other. */
    public static final BundledProgram BENCH = new BundledProgram("bench", Mix.class, List.of("bench/*"));

    public static final BundledProgram EXAMPLES = new BundledProgram("examples", Branch.class, List.of());

    private final String name;
    private final byte[] jar;
    private final List<String> reach;

    /** Its name has its digest, so a cluster that another build has used needs no upgrade. */
    private BundledProgram(String prefix, Class<?> member, List<String> reach) {
        this.jar = ProgramJars.holding(member);
        this.name = "%s-%.8s".formatted(prefix, Jar.digest(jar));
        this.reach = reach;
    }

    public String name() {
        return name;
    }

    /** Does nothing if the cluster has it, or if another process deploys it meanwhile. */
    public void deploy(Client client) {
        if (isDeployed(client)) {
            return;
        }
        try {
            client.await(
                    client.frontDesk().deploy(name, jar, FrontDesk.Intent.DEPLOY, Optional.of(reach)),
                    Results.PATIENCE);
        } catch (Failure refusal) {
            if (!isDeployed(client)) {
                throw refusal;
            }
        }
    }

    private boolean isDeployed(Client client) {
        return client.await(client.frontDesk().programs(), Results.PATIENCE).stream()
                .anyMatch(program -> program.name().equals(name));
    }

    public Blueprint blueprint(Class<? extends Durable<?>> type, @Nullable Object... arguments) {
        return Blueprint.of(type, arguments).fromProgram(name);
    }
}
