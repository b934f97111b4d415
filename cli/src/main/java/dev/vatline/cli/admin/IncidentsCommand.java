package dev.vatline.cli.admin;

import dev.vatline.cli.Json;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Words;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that lists parked turns or failures, retries them, or ends them. */
abstract class IncidentsCommand implements Callable<Integer> {
    static final String ALL = "all";

    /** The ids that an option names, and what is to be done with them. {@code past} is that as a verb. */
    record Order(Decide.Action action, String past, List<String> ids, String reason) {
        boolean isForAll() {
            return ids.equals(List.of(ALL));
        }

        long[] names() {
            return isForAll()
                    ? new long[0]
                    : ids.stream().mapToLong(Incident::parse).distinct().toArray();
        }
    }

    private final Space space;
    private final String listName;

    @Mixin
    private Operator operator = new Operator();

    @Option(names = "--retry", paramLabel = "ID|all", split = ",", description = "Deliver these again, in order.")
    private List<String> retries = new ArrayList<>();

    @Option(
            names = "--vat",
            paramLabel = "NAME",
            description = "The list, and 'all', mean only this vat's or client's.")
    private @Nullable String vat;

    @Option(names = "--type", paramLabel = "TYPE", description = "The list, and 'all', mean only this type of error.")
    private @Nullable String type;

    @Option(
            names = "--limit",
            paramLabel = "N",
            converter = Diagnosis.Limit.class,
            description = "List the oldest N. The default is ${DEFAULT-VALUE}.")
    private int limit = 1000;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    /** {@code listName} is that of the list in JSON. */
    IncidentsCommand(Space space, String listName) {
        this.space = space;
        this.listName = listName;
    }

    /** Those that are to be ended without a retry. */
    abstract Order ending();

    abstract void print(List<Incident> incidents);

    @Override
    public final Integer call() {
        Order retry = new Order(Decide.Action.RETRY, "retried", retries, "");
        Order ending = ending();
        boolean hasOrders = !retries.isEmpty() || !ending.ids.isEmpty();
        if ((retry.isForAll() || ending.isForAll()) && !retries.isEmpty() && !ending.ids.isEmpty()) {
            throw new IllegalArgumentException("'all' cannot be combined with another change: run them one by one");
        }
        long named = (long) retry.names().length + ending.names().length;
        Incidents incidents = new Incidents(operator.probe(), space, vat, type);
        long retried = carryOut(retry, incidents);
        long ended = carryOut(ending, incidents);
        if (json) {
            printJson(incidents, Map.of(retry.past, retried), Map.of(ending.past, ended));
        } else if (hasOrders) {
            System.out.printf("Retried %d, and %s %d.%n", retried, ending.past, ended);
        } else {
            printList(incidents.list(limit));
        }
        List<Integer> silent = incidents.probe().silentKernels();
        if (!silent.isEmpty()) {
            System.err.println("vatline: this is incomplete, since these kernels did not answer: " + silent);
        }
        long missed = named - retried - ended;
        if (missed > 0) {
            System.err.println("vatline: " + Words.count(missed, "id") + " named nothing that this could be done to");
        }
        return silent.isEmpty() && missed <= 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static long carryOut(Order order, Incidents incidents) {
        return order.isForAll()
                ? incidents.decideAll(order.action, order.reason)
                : incidents.decide(order.action, order.names(), order.reason);
    }

    private void printJson(Incidents incidents, Map<String, Long> retried, Map<String, Long> ended) {
        Incidents.Listing listing = incidents.list(limit);
        Map<String, Object> result = new LinkedHashMap<>();
        result.put(listName, listing.oldest());
        result.put("total", listing.total());
        result.putAll(retried);
        result.putAll(ended);
        result.put("silentKernels", incidents.probe().silentKernels().size());
        System.out.println(Json.line(result));
    }

    private void printList(Incidents.Listing listing) {
        print(listing.oldest());
        if (listing.total() > listing.oldest().size()) {
            System.out.printf(
                    "These are the oldest %d of %d.%n", listing.oldest().size(), listing.total());
        }
    }
}
