package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.Posts;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.RandomKeysTest.CountingPayee;
import dev.vatline.simulator.abandon.RandomKeysTest.Payee;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.values.directory.FrontDesk.Post;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A holder whose keys of POSTs are in the shards of one region. */
class KeysInOneRegionTest {
    private static final List<Integer> EAST = List.of(0, 1, 2);
    private static final List<Integer> WEST = List.of(3, 4, 5);
    private static final List<Integer> SOUTH = List.of(6, 7, 8);
    private static final int KEYS = 40;

    private World world = World.plan().start();
    private final Site site = new Site(world);
    private final String payee = site.nameInShard(1);

    @Test
    void aHoldersPostsToVatsThereNeedNoOtherRegion() {
        start(EAST);
        Client teller = connect("first", "east");
        teller.kernel();
        var _ = world.isolate("west");
        var _ = world.isolate("south");

        assertThat(payAll(teller, EAST)).containsOnly(1L);
    }

    @Test
    void aLaterTokenFindsTheKeysFromAnyRegionAfterAWideningARevocationAndARetirement() {
        start(WEST);
        assertThat(payAll(connect("first", "east"), EAST)).containsOnly(1L);
        site.amend(new MetadataChange.Widen(new Grant("teller", false, List.of("more"))));
        site.amend(new MetadataChange.Revoke("first"));
        site.amend(new MetadataChange.Retire(List.of(5), "west"));
        world.runUntil(() -> world.map().isRetired(5));

        assertThat(issue("second", Optional.empty())).isEmpty();
        assertThat(payAll(connect("second", "south"), SOUTH)).containsOnly(1L);
    }

    @Test
    void aRestoredClusterHasTheKeysInTheSameShards(@TempDir Path folder) {
        start(WEST);
        assertThat(payAll(connect("first", "east"), EAST)).containsOnly(1L);
        world.settle();
        Restore backup = Backups.take(world, folder);
        world = World.plan().restoring(backup).start();

        assertThat(issue("second", Optional.empty())).isEmpty();
        assertThat(payAll(connect("second", "east"), EAST)).containsOnly(1L);
    }

    @Test
    void noKeyRunsAgainOnceItsRegionIsAbandoned() {
        start(SOUTH);
        Client teller = connect("first", "east");
        assertThat(payAll(teller, EAST)).containsOnly(1L);
        site.abandonTheSouth();

        assertThat(payAll(teller, EAST)).containsOnly("KeyLost");
    }

    @Test
    void keysCannotMoveNorBeInShardsThatDoNotExist() {
        assertThat(issue("first", Optional.of(List.of()))).contains("founded with");
        assertThat(issue("first", Optional.of(List.of(9)))).contains("founded with");
        assertThat(issue("first", Optional.empty())).isEmpty();
        assertThat(issue("second", Optional.of(EAST))).contains("cannot move");

        site.amend(new MetadataChange.Revoke("first"));
        assertThat(issue("second", Optional.of(EAST))).contains("cannot move");
    }

    @Test
    void keepingKeysInOneRegionIsRefusedBeforeTheRaise() {
        world = World.plan().regions("east").clusterVersion(Versions.V5).start();

        assertThat(issue("first", Optional.of(EAST))).contains("cluster version 6");
    }

    private void start(List<Integer> shards) {
        site.client.await(site.client.create(
                payee, Payee.class, Blueprint.of(CountingPayee.class).onKernel(2)));
        assertThat(issue("first", Optional.of(shards))).isEmpty();
    }

    /** Each goes to some host that passes it on, in the new way or the old. */
    private List<Object> payAll(Client teller, List<Integer> hosts) {
        return IntStream.range(0, KEYS)
                .mapToObj(payment -> {
                    Posts port = new Posts(teller, hosts.get(world.random().nextInt(hosts.size())));
                    Post post = port.of("key-" + payment, payee, "pay", payment);
                    return world.await(world.random().nextBoolean() ? port.send(post) : port.sendForPromises(post));
                })
                .toList();
    }

    private Client connect(String token, String region) {
        return world.clientProcess(token, region, options -> options.withToken(token))
                .client();
    }

    /** The objection, or nothing. */
    private String issue(String name, Optional<List<Integer>> shards) {
        Grant grant = new Grant("teller", false, Grant.ALL).withKeysIn(shards);
        var issue = new MetadataChange.Issue(new Token(name, Tokens.digest(name), grant));
        AdminReply reply = world.await(world.operator("east").ask(new AdminRequest.Amend(issue)));
        world.run(Duration.ofSeconds(5));
        return reply instanceof AdminReply.Done ? "" : reply.toString();
    }
}
