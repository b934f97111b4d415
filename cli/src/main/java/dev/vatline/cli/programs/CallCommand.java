package dev.vatline.cli.programs;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.cli.Json;
import dev.vatline.client.Client;
import dev.vatline.gateway.call.Chain;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.values.References;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Calls a vat's first object, and then each result in turn, without waiting in between. */
@Command(
        name = "call",
        description = "Call a vat's method with JSON arguments, and print the result as JSON.",
        footer = {
            "",
            "A word that is not JSON is a string. {\"$vat\": \"NAME\"} is a reference to a vat.",
            "The word 'then' calls the result, in the same trip:",
            "  vatline call bank open ann then deposit 500"
        },
        exitCodeList = {
            "0:The call returned.",
            "1:It failed or timed out, an argument is malformed, or the cluster cannot be reached.",
            "2:The command line is wrong."
        })
public final class CallCommand extends Connected {
    private static final String THEN = "then";

    @Parameters(index = "0", paramLabel = "VAT", description = "The vat's name.")
    private String vat = "";

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "METHOD ARGUMENT",
            description = "A method and its arguments.")
    private List<String> words = new ArrayList<>();

    @Override
    void run(Client client) {
        client.readForJson();
        long dateMillis = dateOfJson(client, words);
        // One request, so that a mistake in a later argument sends nothing.
        List<Promise<?>> ends = client.together(() -> {
            List<Promise<?>> results = new ArrayList<>();
            Remote target = client.lookup(vat, Remote.class);
            for (List<String> rest = words; ; target = results.getLast()) {
                int end = rest.contains(THEN) ? rest.indexOf(THEN) : rest.size();
                if (end == 0) {
                    throw new IllegalArgumentException("a method's name is missing beside 'then'");
                }
                results.add(References.call(
                        target,
                        rest.getFirst(),
                        JsonValues.dated(JsonValues.parse(rest.subList(1, end), client.frontDesk()), dateMillis)));
                if (end == rest.size()) {
                    return List.of(results.getFirst(), results.getLast());
                }
                rest = rest.subList(end + 1, rest.size());
            }
        });
        var chain = new Chain(ends.getFirst(), ends.getLast());
        for (Promise<?> awaited = chain.awaited(); awaited != null; awaited = chain.awaited()) {
            try {
                await(client, awaited);
            } catch (Failure failure) {
                if (!awaited.isSettled()) {
                    throw failure;
                }
            }
        }
        Object result = chain.result();
        Promise<Map<String, Long>> kept = JsonValues.keepReferences(result, client.frontDesk());
        Map<String, Long> marks = Map.of();
        if (kept != null) {
            try {
                marks = await(client, kept);
            } catch (Failure failure) {
                System.err.println("The call returned, but its references will not work: " + failure.message());
            }
        }
        System.out.println(Json.harmless(JsonValues.show(result, marks)));
    }
}
