package dev.vatline.examples.payments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Feed;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.client.Worker;
import dev.vatline.runtime.logging.LogLine;
import dev.vatline.simulator.World;
import dev.vatline.values.service.ServicePolicy;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.iban4j.Iban;
import org.joda.money.Money;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class PaymentHubTest {
    private static final Path CLASSES = Path.of("target/classes");
    private static final Iban ANN = Iban.valueOf("DE89370400440532013000");
    private static final Iban BOB = Iban.valueOf("GB82WEST12345698765432");

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private Hub hub;

    @BeforeEach
    void deploy() {
        world.deploy("payments", CLASSES);
        hub = client.create(
                "hub", Hub.class, Blueprint.of(PaymentHub.class, "secret").fromProgram("payments"));
        hub.deposit(ANN, Money.parse("EUR 50000"));
    }

    @Test
    void paymentsRunOnceThroughAnUpgradeAPowerCutAndARollback(@TempDir Path next) throws IOException {
        try (Stream<Path> files = Files.walk(CLASSES)) {
            for (Path file : files.skip(1).toList()) {
                Files.copy(file, next.resolve(CLASSES.relativize(file)));
            }
        }
        Files.writeString(next.resolve("version.txt"), "2");
        client.await(submit("<order reference='large' from='%s' to='%s'>EUR 20000</order>".formatted(ANN, BOB)));

        List<Promise<Hub.Payment>> paid =
                IntStream.range(0, 20).mapToObj(this::pay).toList();
        assertThat(world.upgrade("payments", next).version()).isEqualTo(2);
        Promise<Hub.Payment> approved = hub.approve("large");
        world.losePower();
        world.heal();
        assertThat(client.await(approved).status()).isEqualTo(Hub.Status.SETTLED);
        assertThat(world.rollBack("payments").version()).isEqualTo(1);

        paid.forEach(payment -> assertThat(client.await(payment).amount()).isEqualTo(Money.parse("EUR 1.25")));
        assertThat(client.await(hub.balance(BOB))).isEqualTo(Money.parse("EUR 20025"));
        assertThat(world.logs()).extracting(LogLine::message).contains("accepted large for EUR 20000.00");
    }

    @Test
    void theLogHasAFailuresCausesAndLimitsEachVat() {
        String trace = "0af7651916cd43dd8448eb211c80319c";
        var unreadable = client.traced("00-" + trace + "-b7ad6b7169203331-01", () -> submit("{\"reference\": "));
        assertThatThrownBy(() -> client.await(unreadable)).hasMessageContaining("(Orders.java:");
        LogLine failure = world.logs().getLast();
        assertThat(failure.trace()).isEqualTo(trace);
        assertThat(failure.isUndone()).isTrue();
        assertThat(failure.stack()).contains("Caused by: com.fasterxml.jackson.core", "PaymentHub.submit");

        IntStream.range(0, 300).mapToObj(this::pay).toList().forEach(client::await);

        assertThat(world.logs())
                .hasSizeBetween(100, 202)
                .extracting(LogLine::vat)
                .containsOnly("hub");
        assertThat(world.logs()).anyMatch(line -> line.message().startsWith("too many lines"));
    }

    @Test
    void theFeedRepeatsUntilAcknowledgedAndRefusesAPositionThatWouldSkipOrRepeat() {
        var opening = client.await(hub.postings(Feed.Position.START));
        assertThat(client.await(hub.postings(Feed.Position.START))).hasSize(1).isEqualTo(opening);
        Feed.Position first = opening.getFirst().position();

        var waiting = List.of(hub.postings(first), hub.postings(first));
        var overdrawn = submit("<order reference='x' from='%s' to='%s'>EUR 1</order>".formatted(BOB, ANN));
        assertThatThrownBy(() -> client.await(overdrawn)).hasMessageContaining("too little");
        world.losePower();
        world.heal();
        assertThat(waiting).noneMatch(Promise::isSettled);
        client.await(pay(0));
        waiting.forEach(read -> assertThat(client.await(read))
                .extracting(Feed.Entry::item)
                .containsExactly(new Postings.Posting(ANN.toString(), new BigDecimal("-1.25"))));

        for (Feed.Position wrong :
                List.of(Feed.Position.START, new Feed.Position(2, first.id()), new Feed.Position(4, 0))) {
            assertThatThrownBy(() -> client.await(hub.postings(wrong))).hasMessageStartingWith("UnknownPosition");
        }
        assertThat(client.await(hub.postings(first)))
                .extracting(entry -> entry.position().number())
                .containsExactly(2L, 3L);
    }

    @Test
    void aScreenedPaymentWaitsForAWorkerAndIsRefundedIfItIsBlocked() {
        world.createService("screening", ServicePolicy.DEFAULT);

        hub = client.create(
                "screened",
                Hub.class,
                Blueprint.of(PaymentHub.class, "secret", "screening").fromProgram("payments"));
        hub.deposit(ANN, Money.parse("EUR 10"));
        assertThat(client.await(pay(9)).status()).as("beyond its reach").isEqualTo(Hub.Status.PENDING);
        world.deploy("payments", CLASSES, List.of("screening"));
        Promise<Hub.Payment> first = pay(0);
        assertThatThrownBy(() -> client.await(hub.approve("p0"))).hasMessageContaining("no payment p0 is pending");

        Set<String> blocked = new HashSet<>();
        Worker worker = client.serve("screening", Screening.class, (_, payee) -> Promise.of(!blocked.contains(payee)));
        assertThat(client.await(first).status()).isEqualTo(Hub.Status.SETTLED);
        blocked.add(BOB.toString());
        assertThat(client.await(pay(1)).status()).isEqualTo(Hub.Status.REJECTED);
        assertThat(client.await(hub.balance(ANN))).isEqualTo(Money.parse("EUR 7.50"));
        world.await(worker.stop());
    }

    @Test
    void aHugePaymentIsNotSettledByOneApproverAndItsStoryHasEachAttempt() {
        client.await(hub.deposit(ANN, Money.parse("EUR 1000000")));
        client.await(client.once(
                "huge",
                () -> submit("<order reference='huge' from='%s' to='%s'>EUR 1000000</order>".formatted(ANN, BOB))));

        assertThat(client.await(hub.approve("huge")).status()).isEqualTo(Hub.Status.PENDING);
        assertThat(client.await(hub.approve("huge")).status()).isEqualTo(Hub.Status.PENDING);

        world.settle();
        assertThat(client.await(client.frontDesk().history("huge", Optional.empty()))
                        .turns())
                .extracting(turn -> turn.holder() + " " + turn.method())
                .containsExactly("admin submit", "admin approve", "admin approve");
    }

    private Promise<Hub.Payment> pay(int number) {
        return submit("""
                {"reference": "p%d", "from": "%s", "to": "%s", "amount": "EUR 1.25"}
                """.formatted(number, ANN.toFormattedString(), BOB));
    }

    private Promise<Hub.Payment> submit(String order) {
        return hub.submit(order, Orders.sign(order, "secret"));
    }
}
