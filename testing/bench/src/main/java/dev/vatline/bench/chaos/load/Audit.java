package dev.vatline.bench.chaos.load;

import dev.vatline.api.Promise;
import dev.vatline.bench.chaos.program.Account;
import dev.vatline.bench.chaos.program.Bank;
import dev.vatline.bench.chaos.program.Sighting;
import dev.vatline.bench.chaos.program.Statement;
import dev.vatline.bench.chaos.program.Witness;
import dev.vatline.client.Client;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** Reads back what every object saw, and puts it in the oracle's terms. Each object counts as a vat of its own. */
final class Audit {
    private Audit() {}

    static List<Step> read(Client client, Network network) {
        return network.branches().stream()
                .gather(Gatherers.mapConcurrent(
                        16, branch -> read(client, client.lookup(network.vatOf(branch), Bank.class))))
                .flatMap(List::stream)
                .toList();
    }

    private static List<Step> read(Client client, Bank bank) {
        List<Step> steps = new ArrayList<>();
        read(client, bank, bank.statement(0), steps);
        for (long first = 0; ; ) {
            List<Account> accounts = client.await(bank.accounts(first), Network.PATIENCE);
            if (accounts.isEmpty()) {
                return steps;
            }
            List<Promise<Statement>> statements =
                    accounts.stream().map(account -> account.statement(0)).toList();
            for (int index = 0; index < accounts.size(); index++) {
                read(client, accounts.get(index), statements.get(index), steps);
            }
            first += accounts.size();
        }
    }

    private static void read(Client client, Witness witness, Promise<Statement> firstPage, List<Step> steps) {
        Statement page = client.await(firstPage, Network.PATIENCE);
        for (long count = 0; ; page = client.await(witness.statement(count), Network.PATIENCE)) {
            for (Sighting sighting : page.sightings()) {
                steps.add(new Step(page.name(), sighting.timeMillis(), events(Ref.object(page.name()), sighting)));
                count++;
            }
            if (!page.hasMore()) {
                break;
            }
        }
        steps.add(new Step(page.name(), System.currentTimeMillis(), new Event.Balance(page.name(), page.cents())));
    }

    static List<Event> events(Ref object, Sighting sighting) {
        String message = sighting.message();
        Event delivered = new Event.Delivered(message, object, List.of(), List.of());
        Ref other = Names.parse(sighting.other());
        Result cents = new Result.Data(Long.toString(sighting.cents()));
        return switch (sighting.kind()) {
            case REFERRED -> List.of(delivered, returned(message, other));
            case PROMISED -> List.of(delivered, returned(message, Names.resultOf(other.name())));
            case KEPT_PROMISE ->
                List.of(
                        delivered,
                        new Event.Resolved(Names.resultOf(other.name()), new Result.Reference(other)),
                        returned(message, other));
            case CREDITED -> List.of(delivered, new Event.Returned(message, cents));
            case PAID ->
                List.of(
                        new Event.Delivered(message, object, List.of(other), List.of()),
                        new Event.Sent(Account.depositOf(message), other, List.of(), depositResult(message)),
                        new Event.Awaited(
                                step(message), object, List.of(depositResult(message)), 1, Event.Awaited.NEVER),
                        returned(message, Names.resultOf(step(message))));
            case SETTLED ->
                List.of(
                        new Event.Told(depositResult(message), cents),
                        new Event.Woken(step(message), List.of()),
                        new Event.Resolved(Names.resultOf(step(message)), cents));
            case FAILED_TO_SETTLE ->
                List.of(
                        new Event.Woken(step(message), List.of()),
                        new Event.Complained("the deposit of " + message + " failed: " + sighting.other()));
        };
    }

    private static Event returned(String message, Ref ref) {
        return new Event.Returned(message, new Result.Reference(ref));
    }

    private static Ref depositResult(String payment) {
        return Names.resultOf(Account.depositOf(payment));
    }

    private static String step(String payment) {
        return payment + "/settle";
    }
}
