package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.runtime.Topology;
import dev.vatline.simulator.Rounds;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.RoundProgress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever a round starts has the holder who runs it as its caller. */
class CallersOfRoundsTest {
    private static final String SOURCE = """
            interface Account extends Remote { void charge(); Promise<String> chargedBy(); }
            interface Steps { void due(); }
            class Vat extends Durable<Steps> implements Account, Steps {
              String chargedBy = "";
              public void charge() { chargedBy = caller().holder(); }
              public void due() { chargedBy = caller().holder(); }
              public Promise<String> chargedBy() { return Promise.of(chargedBy); }
              %s
            }""";

    interface Account extends Remote {
        Promise<String> chargedBy();
    }

    private App app;

    @BeforeEach
    void deploy(@TempDir Path builds) {
        app = new App(World.plan().regions("east").replicas(1), builds, SOURCE.formatted(""));
    }

    @Test
    void aStepThatAMigrationStartsHasTheRoundsCaller() {
        Account account = app.create("acct/1", Account.class, 0);
        app.upgrade(
                SOURCE.formatted("record Nothing() {} @Migration(from = 1) void up(Nothing old) { later().due(); }"));

        app.client.await(app.client.frontDesk().openRound(Rounds.migrating("all", "acct/*")));
        finish("all");

        assertThat(app.client.await(account.chargedBy(), Duration.ofSeconds(10)))
                .isNotEmpty();
    }

    @Test
    void aPageWhoseListingWasOvertakenIsCalledWithTheRoundsCaller() {
        Stream.iterate(0, number -> number + 1)
                .map(number -> "acct/" + number)
                .filter(name -> Math.floorMod(Topology.hash(name), 3) == 0)
                .limit(300)
                .map(name -> app.client.create(name, Remote.class, App.VAT))
                .toList()
                .forEach(app.client::await);
        app.client.await(app.client.frontDesk().openRound(Rounds.calling(app.client, "fees", "acct/*", "charge")));
        var others = IntStream.range(0, 3)
                .mapToObj(kernel -> app.world
                        .clientProcess("other" + kernel, "east", options -> options.onKernel(kernel))
                        .client())
                .toList();
        for (int i = 0; i < 1500; i++) {
            var other = others.get(i % 3);
            String name = "other/" + i;
            app.world.after(Duration.ofNanos(200_000L * i), () -> other.release(other.end(name)));
        }
        app.world.run(Duration.ofMillis(100));

        RoundProgress overtaken = app.client.await(app.client.frontDesk().advanceRound("fees", 300));

        assertThat(finish("fees").succeeded()).isEqualTo(300);
        assertThat(overtaken.called()).as("the calls of the overtaken page").isZero();
    }

    private RoundProgress finish(String round) {
        RoundProgress progress;
        do {
            app.world.run(Duration.ofSeconds(1));
            progress = app.client.await(app.client.frontDesk().advanceRound(round, 300));
        } while (!progress.isFinished());
        return progress;
    }
}
