package dev.vatline.cli.demo;

import dev.vatline.examples.settlement.Account;
import dev.vatline.examples.settlement.Bank;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Times ten dependent calls: nine banks each refer the caller to the next, and the tenth opens an account. */
final class Chains {
    private static final int WARM_UP_SECONDS = 4;
    private static final int WARM_UP_CHAINS_A_ROUND = 1000;

    private static final int FLOOR_MILLIS = Site.floorMillis(Site.ROUTE);
    private static final int LATER_FLOOR_MILLIS = Site.floorMillis(List.of(Site.ROUTE.getLast()));

    private final Exchange exchange;
    private final Narrator narrator;
    private long chainsSent;

    private record Times(double pipelinedMillis, double hopByHopMillis, double laterCallMillis) {}

    Chains(Exchange exchange, Narrator narrator) {
        this.exchange = exchange;
        this.narrator = narrator;
    }

    void run(int count) {
        narrator.chapter("Ten-hop chains");
        narrator.say("Ten banks, in us and asia by turns. Each call is aimed at the result of the one before.");
        narrator.quote("""
                Account zoe = boston.via("tokyo").via("chicago") ... .via("mumbai").open("zoe");
                zoe.deposit(1_00);                        // later, once the chain has answered
                """);
        narrator.say("The floor, the delays along the path and back to the client, is %d ms.", FLOOR_MILLIS);
        warmUp();
        narrator.say(
                "%n%-11s %12s %7s %14s %7s %14s",
                "   chain", "pipelined", "x floor", "hop by hop", "x floor", "later call");
        List<Times> all = new ArrayList<>();
        for (int chain = 1; chain <= count; chain++) {
            all.add(time());
            show(String.valueOf(chain), all.getLast());
        }
        show(
                "median",
                new Times(
                        median(all, Times::pipelinedMillis),
                        median(all, Times::hopByHopMillis),
                        median(all, Times::laterCallMillis)));
        narrator.say("%n   The later call goes straight to mumbai. One round trip is %d ms.", LATER_FLOOR_MILLIS);
        List<Long> referrals = Site.ROUTE.subList(0, Site.ROUTE.size() - 1).stream()
                .map(site -> exchange.bank(site.name()).referrals())
                .toList()
                .stream()
                .map(exchange::await)
                .toList();
        narrator.confirm(
                "each hop of " + chainsSent + " chains ran once; every bank on the way counted",
                referrals.stream().distinct().map(String::valueOf).collect(Collectors.joining(" or ")),
                String.valueOf(chainsSent));
    }

    private void warmUp() {
        Stopwatch first = Stopwatch.start();
        exchange.awaitReference(pipelined());
        double firstMillis = first.millis();
        for (Stopwatch warming = Stopwatch.start(); warming.seconds() < WARM_UP_SECONDS; ) {
            Stream.generate(this::pipelined)
                    .limit(WARM_UP_CHAINS_A_ROUND)
                    .toList()
                    .forEach(exchange::awaitReference);
        }
        narrator.say(
                "The first chain, on cold links and cold JVMs, took %.0f ms. After %d more to warm up:",
                firstMillis, chainsSent - 1);
    }

    private Times time() {
        Stopwatch pipelined = Stopwatch.start();
        Account account = exchange.awaitReference(pipelined());
        double pipelinedMillis = pipelined.millis();

        Stopwatch later = Stopwatch.start();
        long balance = exchange.await(exchange.deposit(account, 1_00));
        double laterMillis = later.millis();
        narrator.verify("the balance of the chain's account", balance, 1_00L);
        Bank last = exchange.bank(Site.ROUTE.getLast().name());
        narrator.verify("the chain's account", account, exchange.awaitReference(last.account("zoe-" + chainsSent)));

        Stopwatch hopByHop = Stopwatch.start();
        exchange.awaitReference(follow(exchange::awaitReference));
        return new Times(pipelinedMillis, hopByHop.millis(), laterMillis);
    }

    private Account pipelined() {
        return exchange.client().together(() -> follow(UnaryOperator.identity()));
    }

    /** Sends one chain. The two ways to run it differ only in whether {@code eachHop} waits. */
    private Account follow(UnaryOperator<Bank> eachHop) {
        Bank bank = exchange.bank(Site.ROUTE.getFirst().name());
        for (Site next : Site.ROUTE.subList(1, Site.ROUTE.size())) {
            bank = eachHop.apply(bank.via(next.name()));
        }
        chainsSent++;
        return bank.open("zoe-" + chainsSent);
    }

    private void show(String label, Times times) {
        narrator.say(
                "%-8s %9.1f ms %7.2f %11.1f ms %7.2f %11.1f ms",
                label,
                times.pipelinedMillis,
                times.pipelinedMillis / FLOOR_MILLIS,
                times.hopByHopMillis,
                times.hopByHopMillis / FLOOR_MILLIS,
                times.laterCallMillis);
    }

    private static double median(List<Times> all, ToDoubleFunction<Times> column) {
        double[] sorted = all.stream().mapToDouble(column).sorted().toArray();
        return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }
}
