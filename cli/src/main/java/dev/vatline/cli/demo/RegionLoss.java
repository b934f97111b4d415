package dev.vatline.cli.demo;

import dev.vatline.api.Promise;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.examples.settlement.Account;
import dev.vatline.examples.settlement.Account.Position;
import dev.vatline.examples.settlement.Bank;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** Destroys the payee's region between a transfer's debit and its credit. */
final class RegionLoss {
    private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(90);
    private static final Site PAYER = Site.ROUTE.get(2);
    private static final Site PAYEE = Site.ROUTE.get(1);

    private final Exchange exchange;
    private final Narrator narrator;

    RegionLoss(Exchange exchange, Narrator narrator) {
        this.exchange = exchange;
        this.narrator = narrator;
    }

    void run() {
        narrator.chapter("Destroy a region in the middle of a transfer");
        LocalCluster cluster = exchange.cluster();
        Bank payee = exchange.bank(PAYEE.name());
        Account eve = exchange.awaitReference(exchange.bank(PAYER.name()).open("eve"));
        exchange.await(exchange.deposit(eve, 500_00));

        narrator.say(
                "eve (%s) pays fay (%s) 125.00. The credit waits in %s until fay's account is opened.",
                PAYER.name(), PAYEE.name(), PAYEE.region());
        Promise<Long> paid = eve.pay(payee.whenOpened("fay"), 125_00);
        narrator.confirm("eve is debited", describe(eve), "balance 375.00, in flight 125.00");

        List<LocalNode> doomed = cluster.nodesIn(PAYEE.region());
        String pids = doomed.stream()
                .map(node -> String.valueOf(node.process().orElseThrow().pid()))
                .collect(Collectors.joining(" "));
        Stopwatch sinceLoss = Stopwatch.start();
        doomed.forEach(LocalNode::destroy);
        narrator.say("kill -9 %s    That was all of %s. Its disks are deleted too.", pids, PAYEE.region());
        narrator.verify("the region was lost before the transfer ended", !paid.isSettled(), true);
        Account fay = payee.open("fay");
        narrator.verify("eve's balance", exchange.await(paid), 375_00L);
        double recoveryMillis = sinceLoss.millis();
        narrator.say(
                "%s takes over fay's bank and opens her account. The same promise answers %.0f ms after the loss.",
                cluster.leaderOf(PAYEE.kernel()).name(), recoveryMillis);
        narrator.confirm("one debit in eve's account", exchange.history(eve), "+500.00 -125.00");
        narrator.confirm("one credit in fay's account", exchange.history(fay), "+125.00");

        Stopwatch sinceRestart = Stopwatch.start();
        doomed.forEach(LocalNode::start);
        cluster.awaitHealthy(CATCH_UP_PATIENCE);
        narrator.say(
                "%s starts again on empty disks, and is whole after %.1f s.", PAYEE.region(), sinceRestart.seconds());
    }

    private String describe(Account account) {
        Position position = exchange.await(account.position());
        return "balance " + Narrator.money(position.balance()) + ", in flight " + Narrator.money(position.inFlight());
    }
}
