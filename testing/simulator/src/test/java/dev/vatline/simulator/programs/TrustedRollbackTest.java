package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.TokenKey;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Role;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TrustedRollbackTest {
    private static final String SECRET = TokenKey.PREFIX + "secret";

    private final World world = World.plan().regions("east").start();
    private final Client admin = world.client("east");

    @Test
    void onlyAnAdministratorBringsTrustedCodeBack() {
        release(ShopJars.FIRST, FrontDesk.Intent.DEPLOY, true);
        release(ShopJars.FIRST, FrontDesk.Intent.UPGRADE, false);
        Client deployer = deployer();

        for (Optional<Integer> version : List.of(Optional.<Integer>empty(), Optional.of(1))) {
            assertThatThrownBy(() -> rollBack(deployer, version)).hasMessageContaining("to a trusted version");
        }

        assertThat(rollBack(admin, Optional.empty())).isEqualTo(1);
        assertThat(rollBack(deployer, Optional.of(2))).isEqualTo(2);
    }

    private void release(byte[] jar, FrontDesk.Intent intent, boolean isTrusted) {
        admin.await(admin.frontDesk()
                .deployWith("shop", jar, intent, Optional.empty(), DeployOptions.NONE.trusted(isTrusted)));
    }

    private static int rollBack(Client client, Optional<Integer> version) {
        return client.await(client.frontDesk().rollBack("shop", version)).version();
    }

    private Client deployer() {
        Grant grant = new Grant("ann", List.of(Role.DEPLOY), Grant.ALL, Grant.ALL);
        world.await(world.operator("east")
                .ask(new AdminRequest.Amend(new MetadataChange.Issue(new Token("ann", Tokens.digest(SECRET), grant)))));
        return world.clientProcess("ann", "east", options -> options.withToken(SECRET))
                .client();
    }
}
