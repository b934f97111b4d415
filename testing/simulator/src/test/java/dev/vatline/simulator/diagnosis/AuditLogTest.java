package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Breaker;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Wait;
import dev.vatline.node.diagnosis.Why;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.program.Jar;
import dev.vatline.simulator.World;
import dev.vatline.simulator.programs.ShopJars;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuditLogTest {
    private static final String SECRET = "ann's secret";
    private static final Token ANN = new Token("ann-2", Tokens.digest(SECRET), Grant.everything("ann"));

    private final World world = World.plan().regions("east").start();

    @Test
    void newEntriesReplaceThoseThatAreOverTenYearsOld() {
        for (int days : new int[] {3640, 20, 0}) {
            try (Client client = world.clientProcess("ann" + days, "east", it -> it.onKernel(0))
                    .client()) {
                client.await(client.frontDesk().forgetLostKeys());
            }
            amend(new MetadataChange.Limit(new Quota("vat" + days, 1 << 20)));
            world.skip(Duration.ofDays(days));
        }

        assertThat(AuditLog.read(probe(), Instant.EPOCH).entries())
                .map(AuditLog.Line::subject)
                .containsExactly("", "vat20", "", "vat0");
    }

    @Test
    void aHoldersEntriesOfOneActionAreBoundedInSize() {
        Client client = world.clientProcess("first", "east", options -> options.onKernel(0))
                .client();
        client.await(client.frontDesk().forgetLostKeys());
        var reach = Optional.of(List.of("x".repeat((int) (AuditRetention.SHARE_BYTES / 8))));
        for (int number = 0; number < 9; number++) {
            if (number == 2) {
                world.skip(Duration.ofDays(31));
                client = world.clientProcess("later", "east", options -> options.onKernel(0))
                        .client();
            }
            var refused = client.frontDesk().deploy("p" + number, new byte[1], Intent.DEPLOY, reach);
            world.runUntil(refused::isSettled);
            assertThat(refused.failure()).isPresent();
        }

        assertThat(AuditLog.read(probe(), Instant.EPOCH).entries())
                .extracting(line -> line.action() + " " + line.subject())
                .startsWith("abandon ", "deploy p0", "deploy p1")
                .endsWith("deploy p6")
                .hasSize(8);
    }

    @Test
    void forgettingLostKeysIsListed() {
        Client client = world.client("east");
        client.await(client.frontDesk().forgetLostKeys());

        assertThat(AuditLog.read(probe(), Instant.EPOCH).entries())
                .extracting(
                        entry -> entry.who() + " " + entry.action() + ": " + entry.detail() + ", " + entry.outcome())
                .containsExactly("admin abandon: forget keys, " + AuditEntry.DONE);
    }

    @Test
    void everyChangeIsListedOnceAndOutlivesANodeAndAPowerCut() {
        amend(new MetadataChange.Issue(ANN));
        amend(new MetadataChange.Issue(ANN));
        Client ann = world.clientProcess("ann", "east", options -> options.withToken(SECRET))
                .client();
        ann.await(ann.frontDesk().deploy("shop", ShopJars.FIRST, Intent.DEPLOY, Optional.empty()));
        assertThatThrownBy(
                        () -> ann.await(ann.frontDesk().deploy("shop", new byte[1], Intent.UPGRADE, Optional.empty())))
                .isInstanceOf(Failure.class);
        ann.await(ann.frontDesk().deploy("shop", ShopJars.SECOND, Intent.UPGRADE_WITH_REMOVALS, Optional.empty()));
        ann.await(ann.frontDesk().rollBack("shop", Optional.of(1)));
        Desk desk = ann.await(
                ann.create("desk", Desk.class, Blueprint.of(Clerk.class).onKernel(1)));
        var stuck = desk.stuck();
        world.run(Duration.ofSeconds(1));
        String decided = Office.first(Why.explain(probe(), Office.name(stuck)), Wait.Kind.UNDECIDED)
                .subject();
        Breaker.breakPromise(probe(), Words.name(decided, Names.Kind.PROMISE), "by\nhand");
        assertThatThrownBy(() -> ann.await(stuck)).hasMessageContaining("BrokenByOperator");
        desk.open(desk);
        world.settle();
        long failure = world.kernel(1).failures().getFirst().id();
        ask(Decide.of(1, Decide.Action.DISMISS, failure));
        ask(Decide.of(1, Decide.Action.DISMISS, failure));
        Instant late = world.now().plusMillis(1);
        world.run(Duration.ofSeconds(1));
        ann.await(ann.frontDesk().move(Move.to("desk", 2, Move.Authority.FORCED)));
        ann.await(ann.end("desk"));
        ann.close();
        amend(new MetadataChange.Revoke("ann-2"));

        world.node("east-0").destroy();
        world.heal();
        world.settle();
        world.losePower();
        world.heal();
        world.settle();

        assertThat(lines(Instant.EPOCH))
                .containsExactly(
                        "admin token create ann-2 done: holder ann, names [*], may administer",
                        "ann deploy shop done: sha256 " + Jar.digest(ShopJars.FIRST),
                        "ann upgrade shop failed: sha256 " + Jar.digest(new byte[1]),
                        "ann upgrade shop done: sha256 " + Jar.digest(ShopJars.SECOND) + ", with removals",
                        "ann rollback shop done: to version 1",
                        "admin break " + decided + " done: by\nhand",
                        "admin dismiss desk done: NullPointerException " + Incident.show(failure),
                        "ann move desk done: to kernel 2, forced",
                        "ann end desk done: ",
                        "admin token revoke ann-2 done: ");
        assertThat(lines(late)).hasSize(3);
    }

    @Test
    void anOverrideIsListedThoughNothingCouldCommitAndItsNodeThenRestarted() {
        world.node("east-0").destroy();
        world.node("east-1").crash();
        world.node("east-1").restart();
        world.run(Duration.ofSeconds(5));

        assertThat(ask(new AdminRequest.OverrideGate(0))).isEqualTo(new AdminReply.Done());
        world.node("east-1").losePower();
        world.node("east-1").restart();
        world.run(Duration.ofSeconds(5));
        assertThat(AuditLog.read(probe(), Instant.EPOCH).silent()).contains("the map");
        assertThat(ask(new AdminRequest.OverrideGate(ClusterMetadata.KEEPERS))).isEqualTo(new AdminReply.Done());
        world.run(Duration.ofSeconds(10));

        assertThat(lines(Instant.EPOCH))
                .containsExactly("admin override kernel 0 done: on east-1", "admin override the map done: on east-1");
    }

    @Test
    void aLongLogIsReadWhole() {
        List<String> names = IntStream.range(0, 230).mapToObj(i -> "token-" + i).toList();
        var operator = world.operator("east");
        for (String name : names) {
            var token = new Token(name, Tokens.digest(name), Grant.everything(name));
            world.await(operator.ask(new AdminRequest.Amend(new MetadataChange.Issue(token))));
        }

        assertThat(AuditLog.read(probe(), Instant.EPOCH).entries())
                .extracting(AuditLog.Line::subject)
                .containsExactlyInAnyOrderElementsOf(names);
    }

    @Test
    void aClientCannotChooseWhoItIsOrWriteAnEntry() {
        var forged = new AuditEntry(1, "bob", "end", "bank", "", AuditEntry.DONE);

        assertThat(ask(new AdminRequest.KeepEntry(forged))).isInstanceOf(AdminReply.Refused.class);
        assertThat(ask(new AdminRequest.Signed("bob", new AdminRequest.Propose(9, new MetadataChange.Issue(ANN)))))
                .isInstanceOf(AdminReply.Refused.class);
        assertThat(lines(Instant.EPOCH)).isEmpty();
    }

    private List<String> lines(Instant since) {
        return AuditLog.read(probe(), since).entries().stream()
                .map(line -> "%s %s %s %s: %s"
                        .formatted(
                                line.who(),
                                line.action(),
                                line.subject(),
                                line.outcome().split(":", 2)[0],
                                line.detail()))
                .toList();
    }

    private Probe probe() {
        return new Probe(world.operator("east"), world::await, (_, _) -> {});
    }

    private void amend(MetadataChange amendment) {
        assertThat(ask(new AdminRequest.Amend(amendment))).isEqualTo(new AdminReply.Done());
    }

    private AdminReply ask(AdminRequest request) {
        return world.await(world.operator("east").ask(request));
    }
}
