package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.admin.Administration;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.World;
import dev.vatline.simulator.programs.RetriedFailuresTest.Book;
import dev.vatline.simulator.programs.RetriedFailuresTest.Ledger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An operator's request is sent again if its answer is lost, and then finds its work done. */
class RepeatedDecisionsTest {
    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final Administration operator = world.operator("east");
    private final Administration repeating = (request, patience) -> request instanceof Decide
            ? operator.ask(request, patience).thenCompose(_ -> operator.ask(request, patience))
            : operator.ask(request, patience);

    @ParameterizedTest
    @EnumSource(names = {"RETRY", "DISMISS"})
    void whatWasDoneIsCountedOnce(Decide.Action action) {
        Book book = client.create("a", Book.class, Blueprint.of(Ledger.class));
        book.write("first");
        book.write("second");
        client.await(book.open());
        var failures = new Incidents(new Probe(repeating, world::await, (_, _) -> {}), Space.FAILURES, null, null);
        long[] first = {Incident.parse(failures.list(1).oldest().getFirst().id())};

        assertThat(failures.decide(action, first, "")).isOne();
        assertThat(failures.decide(action, first, "")).isZero();
        assertThat(failures.decideAll(action, "")).isOne();
    }

    @Test
    void aRetryDoesNotCountWhatAnotherOperatorHasJustDismissed() {
        Administration overtaken = (request, patience) -> request instanceof Decide retry
                ? operator.ask(Decide.of(retry.kernel(), Decide.Action.DISMISS, retry.ids()), patience)
                        .thenCompose(_ -> operator.ask(request, patience))
                : operator.ask(request, patience);
        Book book = client.create("a", Book.class, Blueprint.of(Ledger.class));
        book.write("first");
        client.await(book.open());
        var failures = new Incidents(new Probe(overtaken, world::await, (_, _) -> {}), Space.FAILURES, null, null);
        assertThat(failures.list(1).total()).isOne();

        assertThat(failures.decideAll(Decide.Action.RETRY, "")).isZero();
    }
}
