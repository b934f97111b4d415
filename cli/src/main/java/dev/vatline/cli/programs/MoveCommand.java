package dev.vatline.cli.programs;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.cli.admin.MoveWatch;
import dev.vatline.client.Client;
import dev.vatline.values.directory.Move;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline vats move}. */
@Command(name = "move", description = "Move a vat to another kernel while it runs. References to it stay valid.")
final class MoveCommand extends Connected {
    static final class Destination {
        @Option(names = "--kernel", paramLabel = "NUMBER", description = "Move it to this kernel.")
        private @Nullable Integer kernel;

        @Option(names = "--in", paramLabel = "REGION", description = "Move it to a kernel of this region.")
        private @Nullable String region;
    }

    @Parameters(paramLabel = "NAME", description = "The vat's name.")
    private String name = "";

    @ArgGroup(multiplicity = "1")
    private Destination destination = new Destination();

    // Moves a vat that was placed on purpose. Off, since its program may rely on short hops to its neighbours. Turn it
    // on if that placement no longer matters. Its gain was not measured. See journal/design/switches.md.
    @Option(
            names = "--force",
            description = "Even if it was created on a kernel or beside a vat, or has one beside it.")
    private boolean force;

    @Override
    void run(Client client) {
        Optional<Directory.Entry> before = await(client, client.list(name, "", 1)).stream()
                .filter(vat -> vat.name().equals(name))
                .findFirst();
        Promise<Directory.Entry> move = client.frontDesk()
                .move(new Move(
                        name,
                        Optional.ofNullable(destination.kernel),
                        Optional.ofNullable(destination.region),
                        force ? Move.Authority.FORCED : Move.Authority.OPERATOR));
        if (before.isPresent()) {
            MoveWatch.show(cluster(), name, before.get().kernel(), client.future(move), timeout());
        }
        Directory.Entry after = client.await(move, timeout());
        int source = before.orElse(after).kernel();
        String place = "kernel " + after.kernel() + " (" + after.region() + ").";
        print(
                Map.of("name", name, "from", source, "kernel", after.kernel(), "region", after.region()),
                source == after.kernel()
                        ? name + " is already in " + place
                        : "Moved " + name + " from kernel " + source + " to " + place);
    }
}
