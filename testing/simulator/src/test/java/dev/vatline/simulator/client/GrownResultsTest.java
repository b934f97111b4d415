package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.ShownNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key's result is given again, though the promises in it have since settled to more than one answer can hold. */
class GrownResultsTest extends ClientTestBase {
    private static final int PAGES = 40;
    private static final int PAGE_BYTES = 900_000;

    record Report(int run, List<Promise<byte[]>> pages) {}

    interface Printer extends Remote {
        Promise<Report> report();

        Promise<byte[]> page();
    }

    static final class Press extends Durable<Void> implements Printer {
        private int runs;

        @Override
        public Promise<Report> report() {
            List<Promise<byte[]>> pages = new ArrayList<>();
            while (pages.size() < PAGES) {
                pages.add(export(Printer.class, this).page());
            }
            return Promise.of(new Report(++runs, pages));
        }

        @Override
        public Promise<byte[]> page() {
            return Promise.of(new byte[PAGE_BYTES]);
        }
    }

    private final SimulatedClient process = world.clientProcess("books", "east", options -> options.named("books"));
    private Client client = process.client();
    private final Printer first = client.await(
            client.create("press", Printer.class, Blueprint.of(Press.class).onKernel(WEST)));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void toASession(boolean isTargetKnown) {
        client.await(client.once("key", first::report));
        world.settle();
        client = process.restart();
        Printer found = client.lookup("press", Printer.class);
        Printer press = isTargetKnown ? client.await(found) : found;

        Report again = client.await(client.once("key", press::report));

        assertThat(again.run()).isOne();
        assertThat(again.pages()).hasSize(PAGES).allMatch(page -> client.await(page).length == PAGE_BYTES);
        client.close();
        world.skip(Duration.ofDays(2));
        world.assertTablesEmpty();
    }

    @Test
    void toACallerWithNoSessionWhoCanThenUseItsReferences() {
        Scope scope = References.handleOf(client.frontDesk()).scope();
        List<Packed> chain = List.of(Packed.of(Values.message("report", List.of(), scope), scope));
        FrontDesk.Keyed keyed = client.await(client.frontDesk().callOnce("key", "same", "press", chain));
        Report report = client.await(References.<Report>promise(References.handleOf(keyed.last()), Report.class));
        List<String> names = report.pages().stream()
                .map(page -> References.handleOf(page).show())
                .toList();
        world.settle();
        client = process.restart();
        Scope next = References.handleOf(client.frontDesk()).scope();
        chain = List.of(Packed.of(Values.message("report", List.of(), next), next));

        FrontDesk.Keyed again = client.await(client.frontDesk().callOnce("key", "same", "press", chain));
        Map<?, ?> marks = (Map<?, ?>) client.await(again.last());

        assertThat(again.unheld().orElseThrow().names()).map(Names::show).isEqualTo(names);
        Remote shown =
                client.frontDesk().shown(ShownNames.withMark(names.getLast(), (Long) marks.get(names.getLast())));
        assertThat(client.await(References.<byte[]>promise(References.handleOf(shown), byte[].class)))
                .hasSize(PAGE_BYTES);
        client.close();
        world.skip(Duration.ofDays(2));
        world.assertTablesEmpty();
    }
}
