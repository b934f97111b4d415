package dev.vatline.cli.demo;

import dev.vatline.api.Promise;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.examples.settlement.Account;
import dev.vatline.examples.settlement.Account.Position;
import dev.vatline.platform.inject.Conditions;
import java.time.Duration;

/** Kills the payer's node between a transfer's debit and its credit. */
final class Crash {
    private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(90);
    private static final Site PAYER = Site.ROUTE.get(2);
    private static final Site PAYEE = Site.ROUTE.get(1);

    private final Exchange exchange;
    private final Narrator narrator;

    Crash(Exchange exchange, Narrator narrator) {
        this.exchange = exchange;
        this.narrator = narrator;
    }

    void run() {
        narrator.chapter("Kill a node in the middle of a transfer");
        LocalCluster cluster = exchange.cluster();
        Account eve = exchange.awaitReference(exchange.bank(PAYER.name()).open("eve"));
        Account fay = exchange.awaitReference(exchange.bank(PAYEE.name()).open("fay"));
        exchange.await(exchange.deposit(eve, 500_00));
        LocalNode node = cluster.leaderOf(PAYER.kernel());

        // Without the cut, the credit could arrive before the signal does.
        Conditions usual = cluster.conditions();
        cluster.setConditions(usual.withPartition(PAYER.region(), PAYEE.region()));
        narrator.say(
                "eve (%s) pays fay (%s) 125.00. To stop it half way, %s and %s are cut off from each other.",
                PAYER.name(), PAYEE.name(), PAYER.region(), PAYEE.region());
        Promise<Long> paid = eve.pay(fay, 125_00);
        narrator.confirm("eve is debited", describe(eve), "balance 375.00, in flight 125.00");
        narrator.confirm("fay is not yet credited", describe(fay), "balance 0.00, in flight 0.00");

        long pid = node.process().orElseThrow().pid();
        Stopwatch sinceKill = Stopwatch.start();
        node.kill();
        narrator.say("kill -9 %d    That was %s, which runs eve's bank and had the credit to send.", pid, node.name());
        narrator.verify("the node died before the transfer ended", !node.isRunning() && !paid.isSettled(), true);
        cluster.setConditions(usual);
        narrator.verify("eve's balance", exchange.await(paid), 375_00L);
        double recoveryMillis = sinceKill.millis();
        narrator.say(
                "The cut is mended, %s takes over, and the same promise answers %.0f ms after the kill.",
                cluster.leaderOf(PAYER.kernel()).name(), recoveryMillis);

        Stopwatch sinceRestart = Stopwatch.start();
        node.start();
        cluster.awaitHealthy(CATCH_UP_PATIENCE);
        narrator.say("%s is restarted, and has caught up after %.1f s.", node.name(), sinceRestart.seconds());
        narrator.confirm("one debit in eve's account", exchange.history(eve), "+500.00 -125.00");
        narrator.confirm("one credit in fay's account", exchange.history(fay), "+125.00");
    }

    private String describe(Account account) {
        Position position = exchange.await(account.position());
        return "balance " + Narrator.money(position.balance()) + ", in flight " + Narrator.money(position.inFlight());
    }
}
