package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.netty.NettyNetwork;
import dev.vatline.platform.tls.Tls;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A region that is cut off missed a revocation, and the token's name has been given to another since. */
class ReusedTokenNameIT {
    @TempDir
    Path folder;

    private Launcher vatline;
    private LocalCluster cluster;

    @BeforeEach
    void revokeTwice() throws Exception {
        vatline = Launcher.packaged(folder);
        vatline.succeed("cluster up --nodes 4 --regions eu,us --replicas 1");
        cluster = LocalCluster.open(folder.resolve("cluster"));
        vatline.succeed("token create teller first --role observe");
        Path admin = Files.copy(folder.resolve("first"), folder.resolve("admin"), StandardCopyOption.COPY_ATTRIBUTES);
        Files.writeString(admin, cluster.operatorOptions().token());
        vatline.succeed("status --wait 60");
        vatline.succeed("cluster partition us");
        revokeOnlyInTheMap();
        vatline.succeed("token create teller second --role observe --token-file admin" + at(0));
        vatline.succeed("token revoke teller --token-file admin" + at(0));
    }

    @AfterEach
    void stop() throws Exception {
        vatline.succeed("cluster down --delete");
    }

    @Test
    void revokingTheNameEndsItsEarlierSecretToo() throws Exception {
        assertThat(vatline.run("status --token-file first" + at(3)).output()).contains("has been revoked");
    }

    /** As a command that is interrupted does. */
    private void revokeOnlyInTheMap() {
        ClientOptions options = cluster.operatorOptions();
        var network = new NettyNetwork(Tls.forClient(Objects.requireNonNull(options.authority())));
        try (NettyLoop loop = NettyLoop.start("operator")) {
            new AdminClient(loop, network, List.of(cluster.nodes().getFirst().address()), options.token())
                    .ask(new AdminRequest.Amend(new MetadataChange.Revoke("teller")))
                    .join()
                    .expect(AdminReply.Done.class);
        }
    }

    private String at(int node) {
        return " --connect " + cluster.nodes().get(node).address() + " --authority "
                + cluster.operatorOptions().authority();
    }
}
