package dev.vatline.cli.demo;

import static dev.vatline.bench.load.BundledProgram.EXAMPLES;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.examples.settlement.Account;
import dev.vatline.examples.settlement.Bank;
import dev.vatline.examples.settlement.Employer;
import dev.vatline.examples.settlement.Payroll;
import dev.vatline.kernel.Census;

/** Payments into accounts that do not exist yet, by their owner and by a third vat. */
final class Payments {
    private final Exchange exchange;
    private final Narrator narrator;

    Payments(Exchange exchange, Narrator narrator) {
        this.exchange = exchange;
        this.narrator = narrator;
    }

    void run() {
        Account ann = payAtOnce();
        payBeforeOpening(ann);
        payNobody(ann);
        handOver();
    }

    private Account payAtOnce() {
        narrator.chapter("Pay into accounts that do not exist yet");
        narrator.say("Every call returns a promise at once, and a promise can be called and passed on.");
        Account ann = exchange.bank("boston").open("ann");
        Account bob = exchange.bank("tokyo").open("bob");
        exchange.deposit(ann, 1000_00);
        Promise<Long> paid = ann.pay(bob, 200_00);
        narrator.quote("""
                Account ann = boston.open("ann"), bob = tokyo.open("bob");
                ann.deposit(1000_00);
                ann.pay(bob, 200_00);                     // nothing has waited yet
                """);
        narrator.confirm("ann has left", Narrator.money(exchange.await(paid)), "800.00");
        narrator.confirm("bob's account shows", exchange.history(bob), "+200.00");
        return ann;
    }

    private void payBeforeOpening(Account ann) {
        Bank seoul = exchange.bank("seoul");
        Promise<Long> paid = ann.pay(seoul.whenOpened("cleo"), 50_00);
        narrator.quote("ann.pay(seoul.whenOpened(\"cleo\"), 50_00); // nobody has even asked to open this one");
        narrator.confirm(
                "in flight from ann",
                Narrator.money(exchange.await(ann.position()).inFlight()),
                "50.00");
        long entries = exchange.count(Census::promiseEntries);
        narrator.verify("the payment waits in the promise tables", entries > 0 && !paid.isSettled(), true);
        narrator.say("    The credit waits. The cluster's promise tables have %d entries.", entries);
        Account cleo = seoul.open("cleo");
        narrator.verify("ann's balance", exchange.await(paid), 750_00L);
        narrator.confirm("once seoul opens cleo's account, it shows", exchange.history(cleo), "+50.00");
    }

    private void payNobody(Account ann) {
        Promise<Long> paid = ann.pay(exchange.bank("seoul").account("zed"), 70_00);
        narrator.quote("ann.pay(seoul.account(\"zed\"), 70_00);     // this one never will exist");
        String answer;
        try {
            answer = "paid, leaving " + exchange.await(paid);
        } catch (Failure failure) {
            answer = failure.type() + " (" + failure.message() + ")";
        }
        narrator.confirm("the credit did not run", answer, "Refunded (zed has no account at seoul)");
        narrator.confirm("ann's account shows", exchange.history(ann), "+1,000.00 -200.00 -50.00 -70.00 +70.00");
    }

    private void handOver() {
        narrator.chapter("Hand an account to a third vat");
        narrator.say("An employer's vat in asia is handed a promise for an account in us, and pays a wage into it.");
        Account funds = exchange.bank("taipei").open("acme");
        exchange.deposit(funds, 9000_00);
        Blueprint employer = EXAMPLES.blueprint(Employer.class, funds, 3000_00L).inRegion("asia");
        Payroll payroll = exchange.client().create("acme", Payroll.class, employer);
        Account dan = exchange.bank("denver").open("dan");
        exchange.deposit(dan, 1_00);
        Promise<Long> paid = payroll.payWage(dan);
        narrator.quote("""
                Account dan = denver.open("dan");
                dan.deposit(1_00);
                payroll.payWage(dan);                     // what it sends to dan follows what was sent here
                """);
        narrator.confirm("the employer has left", Narrator.money(exchange.await(paid)), "6,000.00");
        narrator.confirm("dan's account shows, in order", exchange.history(dan), "+1.00 +3,000.00");
    }
}
