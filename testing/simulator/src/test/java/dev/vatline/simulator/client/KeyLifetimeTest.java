package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Deferred;
import dev.vatline.api.Failure;
import dev.vatline.client.Client;
import dev.vatline.kernel.Settings;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key lasts for as long as its call is unanswered, and then for its whole lifetime. */
class KeyLifetimeTest {
    private final World world = World.plan().regions("east").start();
    private final Client client = world.clientProcess("teller", "east", options -> options.named("teller"))
            .client();
    private final Desk desk = ClientTestBase.desk(client, "desk", 1);

    @ParameterizedTest
    @CsvSource({"false, 20", "false, 60", "true, 20", "true, 60"})
    void aCallThatWaitsRunsOnce(boolean isHttp, int waitingHours) {
        Deferred<Desk> later = client.newPromise();
        client.await(desk.setNext(later.promise().as(Desk.class)));
        send(isHttp);
        for (int hours = 30; hours <= waitingHours; hours += 30) {
            world.skip(Duration.ofHours(30));
            send(isHttp);
        }
        world.skip(Duration.ofHours(waitingHours % 30));
        later.resolver().resolve(desk);
        world.settle();

        world.skip(Duration.ofHours(23));
        send(isHttp);
        assertThat(client.await(desk.notes())).containsExactly(5L);

        world.skip(Duration.ofHours(26));
        send(isHttp);
        assertThat(client.await(desk.notes())).containsExactly(5L, 5L);
    }

    /** Each node in turn is lost or cut off while the token is revoked. */
    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "2, true", "0, false", "1, false", "2, false"})
    void aKeyOutlivesItsTokenThoughThatIsRevokedDuringAFault(int node, boolean isKilled) {
        Grant grant = Grant.everything(Founding.ADMIN);
        Token old = new Token("old", Tokens.digest("secret"), grant);
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Issue(old))));
        world.run(Duration.ofSeconds(1));
        post(world.clientProcess("first", "east", options -> options.withToken("secret"))
                .client());

        SimulatedNode victim = world.node("east-" + node);
        if (isKilled) {
            victim.crash();
        } else {
            List<Host> others = world.hosts().stream()
                    .filter(host -> !host.equals(victim.host()))
                    .toList();
            world.network().partition(List.of(victim.host()), others);
        }
        assertThat(world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Revoke("old")))))
                .isNotInstanceOfAny(AdminReply.Refused.class, AdminReply.Unavailable.class);
        world.run(Duration.ofSeconds(30));
        post(client);
        world.heal();
        world.run(Duration.ofSeconds(90));
        post(client);

        assertThat(client.await(desk.notes())).containsExactly(5L);
    }

    private static void post(Client caller) {
        Scope scope = References.handleOf(caller.frontDesk()).scope();
        List<Packed> chain = List.of(Packed.of(Values.message("note", List.of(5L), scope), scope));
        caller.await(caller.frontDesk().callOnce("payment", "same", "desk", chain));
    }

    @Test
    void aKeyIsNoLookAtItsFailure() {
        Desk refused = client.once("payment", desk::refuse);
        world.settle();
        client.release(refused);
        world.run(Duration.ofSeconds(2));

        assertThat(world.census().failures()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"1, 90", "120, 120", "86400, 600"})
    void anUnusedTicketGoesWithTheKeys(int keySeconds, int ticketSeconds) {
        World brief = World.plan()
                .regions("east")
                .settings(new Settings(32_768, 100, 900, 600_000, 600_000, keySeconds * 1000L))
                .start();
        Client caller = brief.client("east");
        List<Ticket> book = caller.await(caller.frontDesk().newTickets(2));
        Ticket timely = book.getFirst();
        Ticket late = book.getLast();

        brief.run(Duration.ofSeconds(ticketSeconds - 2));
        assertThat(use(caller, timely)).containsExactly(true);
        brief.run(Duration.ofSeconds(4));

        assertThat(brief.census().continuations()).isZero();
        assertThat(use(caller, late)).containsExactly(false);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 63, 64})
    void eachTicketOfABookIsGoodOnceAtAnyKernel(int count) {
        List<Ticket> issued = new ArrayList<>(client.await(client.frontDesk().newTickets(count)));
        issued.addAll(client.await(client.frontDesk().newTickets(count)));
        Ticket first = issued.getFirst();
        Ticket pastTheEnd = new Ticket(first.kernel(), first.book(), count);
        Set<Ticket> unused = new HashSet<>(issued);
        List<Client> users = world.kernelIds().stream()
                .map(kernel -> world.clientProcess("user-" + kernel, "east", options -> options.onKernel(kernel))
                        .client())
                .toList();

        for (Random random = new Random(count); !unused.isEmpty(); ) {
            Ticket[] some = Stream.generate(
                            () -> random.nextInt(9) == 0 ? pastTheEnd : issued.get(random.nextInt(issued.size())))
                    .limit(random.nextInt(1, 20))
                    .toArray(Ticket[]::new);
            assertThat(use(users.get(random.nextInt(users.size())), some))
                    .isEqualTo(Stream.of(some).map(unused::remove).toList());
        }

        world.settle();
        assertThat(world.census().continuations()).isZero();
    }

    private static List<Boolean> use(Client caller, Ticket... tickets) {
        return caller.await(caller.frontDesk().useTickets(tickets[0].kernel(), List.of(tickets)));
    }

    @ParameterizedTest
    @CsvSource({"refuse, false, 1", "refuse, true, 0", "another, false, 0"})
    void aPostsFailureThatNoCallerWasGivenIsListedOnceWhenItsKeyExpires(String method, boolean isShown, int listed) {
        Scope scope = References.handleOf(desk).scope();
        List<Packed> chain = List.of(Packed.of(Values.message(method, List.of(), scope), scope));
        for (int attempt = 0; attempt < 3; attempt++) {
            var _ = client.frontDesk().callOnce("payment-17", "same", "desk", chain);
        }
        if (isShown) {
            client.frontDesk().failureShown("payment-17");
        }
        client.close();
        world.skip(Duration.ofHours(25));
        world.settle();

        assertThat(world.kernelIds().stream().flatMap(kernel -> world.kernel(kernel).failures().stream()))
                .hasSize(listed)
                .allSatisfy(failure -> assertThat(failure.toString()).contains("Refusal", "vat desk", "payment-17"));
        assertThat(world.census().continuations()).isZero();
    }

    @Test
    void theRetryOfAPostToAMissingVatListsNothing() {
        Scope scope = References.handleOf(desk).scope();
        List<Packed> chain = List.of(Packed.of(Values.message("notes", List.of(), scope), scope));
        for (int attempt = 0; attempt < 24; attempt++) {
            var keyed = client.await(client.frontDesk().callOnce("payment-" + attempt / 2, "same", "nobody", chain));
            ClientTestBase.assertFails(() -> client.await(keyed.last()), Failure.Certainty.NOT_RUN, "NoSuchVat");
        }
        world.settle();

        assertThat(world.census().failures()).isZero();
    }

    @Test
    void aPostToAMissingVatUnderAUsedKeyListsNothing() {
        Scope scope = References.handleOf(desk).scope();
        List<Packed> chain = List.of(Packed.of(Values.message("notes", List.of(), scope), scope));
        for (int number = 0; number < 12; number++) {
            String key = "payment-" + number;
            client.await(client.await(client.frontDesk().callOnce(key, "first", "desk", chain))
                    .last());
            assertThatThrownBy(() -> client.await(client.frontDesk().callOnce(key, "other", "nobody", chain)))
                    .hasMessageContaining("KeyReused");
        }
        world.settle();

        assertThat(world.census().failures()).isZero();
    }

    @Test
    void aNarrowerTokenOfAnotherHolderGetsNoReferenceFromAKey() {
        assertThatThrownBy(repeatWithNarrowToken("other")).hasMessageContaining("NotAllowed");
    }

    @Test
    void aNarrowerTokenOfTheSameHolderIsNeverIssued() {
        assertThatThrownBy(repeatWithNarrowToken(Founding.ADMIN)).hasMessageContaining("the token is not known");
    }

    private ThrowingCallable repeatWithNarrowToken(String holder) {
        issueNarrowToken(holder);
        client.await(client.once("login", () -> client.lookup("desk", Desk.class)));
        Client later = world.clientProcess(
                        "later", "east", options -> options.withToken("secret").named("teller"))
                .client();
        return () -> later.await(
                later.once("login", () -> later.lookup("desk", Desk.class)).note(1));
    }

    private void issueNarrowToken(String holder) {
        Grant narrow = new Grant(holder, false, List.of("other"));
        world.await(world.operator("east")
                .ask(new AdminRequest.Amend(
                        new MetadataChange.Issue(new Token("narrow", Tokens.digest("secret"), narrow)))));
        world.run(Duration.ofSeconds(1));
    }

    private void send(boolean isHttp) {
        if (isHttp) {
            Scope scope = References.handleOf(desk).scope();
            List<Packed> chain = List.of(
                    Packed.of(Values.message("next", List.of(), scope), scope),
                    Packed.of(Values.message("note", List.of(5L), scope), scope));
            client.await(client.frontDesk().callOnce("payment", "same", "desk", chain));
        } else {
            var _ = client.once("payment", () -> desk.next().note(5));
        }
        world.run(Duration.ofSeconds(1));
    }
}
