package dev.vatline.cli.programs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.cli.admin.Columns;
import dev.vatline.cli.admin.Meter;
import dev.vatline.cli.admin.VatSizesCommand;
import dev.vatline.client.Client;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.node.metadata.Labels;
import dev.vatline.values.References;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates, lists, moves and ends named vats. With no subcommand, it shows their sizes. */
@Command(
        name = "vats",
        description = "Show the sizes and backlogs of vats and clients, or create, list, call, move and end vats.",
        subcommands = {
            VatsCommand.Create.class,
            VatsCommand.ListSome.class,
            EachCommand.class,
            MoveCommand.class,
            VatsCommand.End.class
        })
public final class VatsCommand extends VatSizesCommand {
    private static final int PAGE = 1000;

    @Command(name = "create", description = "Create a vat from a class of a deployed program.")
    static final class Create extends Connected {
        static final class Place {
            @Option(names = "--in", paramLabel = "REGION", description = "Put it in this region.")
            private @Nullable String region;

            @Option(names = "--beside", paramLabel = "VAT", description = "Put it in this vat's kernel.")
            private @Nullable String beside;

            @Option(names = "--kernel", paramLabel = "NUMBER", description = "Put it in this kernel.")
            private @Nullable Integer kernel;
        }

        @Parameters(index = "0", paramLabel = "NAME", description = "The vat's name.")
        private String name = "";

        @Parameters(index = "1", paramLabel = "PROGRAM", description = "A deployed program.")
        private String program = "";

        @Parameters(index = "2", paramLabel = "CLASS", description = "The full name of its first object's class.")
        private String className = "";

        @Parameters(index = "3..*", paramLabel = "ARGUMENT", description = "For the constructor, as in 'vatline call'.")
        private List<String> arguments = new ArrayList<>();

        @ArgGroup
        private Place place = new Place();

        @Override
        void run(Client client) {
            Blueprint blueprint = Blueprint.of(
                            className,
                            JsonValues.dated(
                                            JsonValues.parse(arguments, client.frontDesk()),
                                            dateOfJson(client, arguments))
                                    .toArray())
                    .fromProgram(program);
            if (place.region != null) {
                blueprint = blueprint.inRegion(place.region);
            } else if (place.beside != null) {
                blueprint = blueprint.beside(place.beside);
            } else if (place.kernel != null) {
                blueprint = blueprint.onKernel(place.kernel);
            }
            Remote root = await(client, Promise.of(client.create(name, Remote.class, blueprint)));
            int kernel = Names.maker(
                    Objects.requireNonNull(References.handleOf(root)).name());
            print(Map.of("name", name, "kernel", kernel), "Created " + name + " in kernel " + kernel + ".");
        }
    }

    @Command(name = "list", description = "List the vats, in the order of their names.")
    static final class ListSome extends Connected {
        @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Only names that start with this.")
        private String prefix = "";

        @Override
        void run(Client client) {
            List<Directory.Entry> vats = new ArrayList<>();
            Meter meter = new Meter(2);
            List<Directory.Entry> page;
            do {
                page = await(
                        client,
                        client.list(prefix, vats.isEmpty() ? "" : vats.getLast().name(), PAGE));
                vats.addAll(page);
                meter.show(() -> "Listed " + vats.size() + " vats so far.");
            } while (page.size() == PAGE);
            Columns table = new Columns("NAME", "PROGRAM", "CLASS", "KERNEL", "REGION");
            vats.forEach(vat -> table.add(vat.name(), vat.program(), vat.className(), vat.kernel(), vat.region()));
            print(
                    Map.of("vats", vats),
                    vats.isEmpty() ? "No vats." : table.toString().stripTrailing());
        }
    }

    @Command(name = "end", description = "End a vat. Its state is discarded, and references to its objects break.")
    static final class End extends Connected {
        @Parameters(paramLabel = "NAME", description = "The vat's name.")
        private String name = "";

        @Option(names = "--yes", description = "Do not ask first.")
        private boolean isSure;

        @Override
        void run(Client client) throws IOException {
            if (!isSure) {
                System.err.print(
                        "This deletes all of " + Labels.harmless(name) + " for good. Type its name to go on: ");
                if (!name.equals(new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine())) {
                    throw new IllegalStateException("nothing was ended. Type the vat's name when asked, or add --yes");
                }
            }
            await(client, client.end(name));
            print(Map.of("ended", name), "Ended " + name + ".");
        }
    }
}
