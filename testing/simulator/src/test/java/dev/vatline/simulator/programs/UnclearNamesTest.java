package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.migration.RaiseConditions;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.values.PlainRecord;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Old promises hold euros and cents under one name. A vouch at an upgrade stands for a release that asked for none. */
class UnclearNamesTest {
    private static final String FROM_EUROS = """
            record Old(long amount) {}
            @Migration(from = 1) static Money of(Old old) { return new Money(old.amount() * 100); }""";
    private static final String FROM_CENTS =
            "@Migration(from = 2) static Money ofCents(Old old) { return new Money(old.amount()); }";
    private static final List<Map<?, ?>> MARKED =
            List.of(Map.of("amount", 5L), Map.of("@form", 2L, "amount", 5L), Map.of("cents", 5L));

    interface Quotes extends Remote {
        Promise<Void> keep(Quotes self);

        Promise<List<Promise<Map<String, Object>>>> kept();
    }

    private final World world =
            World.plan().regions("east").clusterVersion(Versions.V5).start();
    private final Client client = world.client("east");

    @TempDir
    Path folder;

    @Test
    void twoEarlierFormsThatShareANameCanBeToldApartInAPromise() {
        keepAllThreeForms();

        raise("names:books");

        assertThat(shown(world, "books")).isEqualTo(MARKED);
    }

    @Test
    void aRestoredClusterStillTellsTheFormsApart() {
        keepAllThreeForms();
        raise("names:books");

        World restored = World.plan()
                .seed(2)
                .regions("east")
                .restoring(Backups.take(world, folder.resolve("backup")))
                .start();

        assertThat(shown(restored, "books")).isEqualTo(MARKED);
    }

    @Test
    void aSoundProgramsMigratedRecordsHaveNoMark() {
        keepAllThreeForms();
        keepAfter("sound", Intent.DEPLOY, "amount", "");
        keepAfter("sound", Intent.UPGRADE, "cents", FROM_EUROS);

        raise("names:books");

        assertThat(shown(world, "sound")).isEqualTo(List.of(Map.of("amount", 5L), Map.of("cents", 5L)));
    }

    private void keepAllThreeForms() {
        keepAfter("books", Intent.DEPLOY, "amount", "");
        keepAfter(
                "books",
                Intent.UPGRADE,
                "amount",
                FROM_EUROS,
                Stream.of("kept.result.get", "make.result", "quotes.get")
                        .flatMap(place -> Stream.of("record:app.Vat." + place, "record:app.Vat." + place + ".amount"))
                        .toArray(String[]::new));
        keepAfter("books", Intent.UPGRADE, "cents", FROM_EUROS + FROM_CENTS);
    }

    private void keepAfter(String program, Intent intent, String component, String migrations, String... vouches) {
        String source = """
            package app; import dev.vatline.api.*; import java.util.*;
            interface Quotes extends Remote { Promise<Money> make(); Promise<Void> keep(Quotes self); Promise<List<Promise<Money>>> kept(); }
            class Vat extends Durable<Void> implements Quotes {
              List<Promise<Money>> quotes = new ArrayList<>();
              public Promise<Money> make() { return Promise.of(new Money(5)); }
              public Promise<Void> keep(Quotes self) { quotes.add(self.make()); return Promise.of(null); }
              public Promise<List<Promise<Money>>> kept() { return Promise.of(quotes); }
            }
            record Money(long %s) { %s }""".formatted(component, migrations);
        byte[] jar = SourceJars.compile(source, folder);
        client.await(client.frontDesk()
                .deployWith(program, jar, intent, Optional.empty(), DeployOptions.NONE.vouching(List.of(vouches))));
        Quotes quotes = intent == Intent.DEPLOY
                ? client.create(program, Quotes.class, Blueprint.of("app.Vat").fromProgram(program))
                : client.lookup(program, Quotes.class);
        client.await(quotes.keep(quotes));
        world.settle();
    }

    private void raise(String vouch) {
        var conditions =
                new RaiseConditions(new Probe(world.operator("east"), world::await, (_, _) -> {}), Versions.V5);
        world.await(world.operator("east").ask(new AdminRequest.Amend(conditions.meet(Versions.V6, List.of(vouch)))));
        world.settle();
    }

    private static List<?> shown(World world, String vat) {
        Client web = world.client("east");
        web.readForJson();
        return web.await(web.lookup(vat, Quotes.class).kept()).stream()
                .map(quote -> PlainRecord.toShow(web.await(quote)))
                .toList();
    }
}
